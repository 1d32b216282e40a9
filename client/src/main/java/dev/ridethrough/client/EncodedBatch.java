package dev.ridethrough.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A request body with the identity that makes it safe to send again.
 *
 * @param sequence counts up from 0 for each producer
 * @param watermark no record that the producer has yet to deliver, apart from these, is earlier;
 *     null lets the gateway derive the watermark from the records
 */
public record EncodedBatch(
    String producerId,
    long sequence,
    @Nullable Instant watermark,
    String contentType,
    byte[] body) {}
