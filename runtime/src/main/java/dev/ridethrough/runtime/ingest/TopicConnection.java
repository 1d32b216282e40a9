package dev.ridethrough.runtime.ingest;

import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.SourceClient;
import java.util.function.Function;

/** The client that fetches a user's topic, and the settings for other requests about it. */
record TopicConnection(KafkaClientSettings settings, SourceClient<SourceFetcher.Fetch> kafka) {
  /** Throws a KafkaException unless the query reaches the cluster that fetches go to. */
  <T> T queryTopic(Function<SourceTopic, T> query) {
    try (SourceTopic topic = new SourceTopic(settings, kafka.getTopicName())) {
      topic.checkClusterId(kafka.findClusterId());
      return query.apply(topic);
    }
  }

  CompactionPolicy createCompactionPolicy(boolean isDeclared) {
    return new CompactionPolicy(isDeclared, () -> queryTopic(SourceTopic::hasCompactPolicy));
  }
}
