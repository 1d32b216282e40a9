package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link SourceReader} that outlast a {@link SourceSession}. */
record SourceResources(
    UUID jobId,
    KafkaClientSettings settings,
    SourceClient<SourceFetcher.Fetch> kafka,
    SourceCommitter committer,
    BiFunction<SourcePlan, ObjLongConsumer<String>, @Nullable SchemaResolver> registries,
    Supplier<MemoryPool.Reservation> reservations) {

  TopicConnection createConnection() {
    return new TopicConnection(settings, kafka);
  }
}
