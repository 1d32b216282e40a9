package dev.ridethrough.runtime.kafka;

import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;

/** The configuration of our topics, and the check that an existing topic has it. */
final class TopicSettings {
  /** The copies of an acknowledged record that survive the loss of one disk. */
  static final int MIN_COPY_COUNT = 2;

  private static final String UNLIMITED = Long.toString(Long.MAX_VALUE);
  private static final String MIN_IN_SYNC_REPLICAS = "min.insync.replicas";

  private TopicSettings() {}

  static NewTopic createNewTopic(TopicSpec topic, int replicationFactor) {
    Map<String, String> settings = getRequiredSettings(topic);
    settings.put(MIN_IN_SYNC_REPLICAS, Integer.toString(getMajority(replicationFactor)));
    // Disk space is freed by whole segments, and each new segment costs several disk syncs.
    settings.put(
        "segment.bytes",
        Integer.toString(topic.usesAppendTime() ? 8 << 20 : Log.MAX_SEGMENT_BYTES));
    // Kafka compares segment.ms with record timestamps, which are event times here.
    settings.put("segment.ms", UNLIMITED);
    settings.put("segment.index.bytes", Integer.toString(256 << 10));
    settings.put("file.delete.delay.ms", "1000");
    return new NewTopic(topic.name(), topic.partitionCount(), (short) replicationFactor)
        .configs(settings);
  }

  /** Throws {@link ConfigurationException} if the topic could lose or refuse a record. */
  static void checkSettings(TopicSpec topic, Config actual) {
    getRequiredSettings(topic)
        .forEach(
            (name, expectedValue) -> {
              ConfigEntry entry = actual.get(name);
              // An older broker lacks some settings, and then has no such limit.
              if (entry != null && !expectedValue.equals(entry.value())) {
                throw createMismatch(topic, entry, expectedValue);
              }
            });
  }

  static boolean acceptsSingleCopy(Config actual) {
    return Integer.parseInt(actual.get(MIN_IN_SYNC_REPLICAS).value()) < MIN_COPY_COUNT;
  }

  static AlterConfigOp createMinInSyncChange() {
    return new AlterConfigOp(
        new ConfigEntry(MIN_IN_SYNC_REPLICAS, Integer.toString(MIN_COPY_COUNT)),
        AlterConfigOp.OpType.SET);
  }

  static ConfigurationException createMinInSyncMismatch(TopicSpec topic, Config actual) {
    return createMismatch(
        topic, actual.get(MIN_IN_SYNC_REPLICAS), Integer.toString(MIN_COPY_COUNT));
  }

  private static Map<String, String> getRequiredSettings(TopicSpec topic) {
    return new TreeMap<>(
        Map.of(
            "flush.messages", "1",
            "cleanup.policy", "delete",
            "retention.ms", "-1",
            "retention.bytes", "-1",
            "unclean.leader.election.enable", "false",
            "max.message.bytes", Integer.toString(2 * LogAppender.MAX_BATCH_BYTES),
            "message.timestamp.type", topic.usesAppendTime() ? "LogAppendTime" : "CreateTime",
            "message.timestamp.before.max.ms", UNLIMITED,
            "message.timestamp.after.max.ms", UNLIMITED));
  }

  private static int getMajority(int replicationFactor) {
    return replicationFactor / 2 + 1;
  }

  private static ConfigurationException createMismatch(
      TopicSpec topic, ConfigEntry entry, String expectedValue) {
    return new ConfigurationException(
        "topic %s has %s=%s, but requires %s; correct it with kafka-configs.sh"
            .formatted(topic.name(), entry.name(), entry.value(), expectedValue));
  }
}
