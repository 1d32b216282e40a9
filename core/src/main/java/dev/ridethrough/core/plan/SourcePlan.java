package dev.ridethrough.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of a job.
 *
 * @param maxLogBytes the size of one replica of the input log at which ingest answers 429
 */
public record SourcePlan(
    String name,
    List<Column> columns,
    int partitionKeyIndex,
    int eventTimeIndex,
    long watermarkDelayMillis,
    long producerTimeoutMillis,
    long maxLogBytes,
    TextFormat textFormat,
    @Nullable KafkaEndpoint kafka) {}
