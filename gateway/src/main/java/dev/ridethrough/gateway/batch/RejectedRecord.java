package dev.ridethrough.gateway.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.block.Rejection;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A kept rejection.
 *
 * @param index the record's index in its batch
 * @param origin the source partition and offset of a Kafka message
 * @param record the record as it was sent, truncated if long
 * @param unconfirmed whether another attempt may have counted the record
 */
public record RejectedRecord(
    Instant rejectedAt,
    @Nullable String producerId,
    @Nullable Long producerSequence,
    int index,
    @Nullable String origin,
    Rejection.Reason reason,
    String message,
    String record,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unconfirmed) {}
