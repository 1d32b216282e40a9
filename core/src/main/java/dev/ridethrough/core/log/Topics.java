package dev.ridethrough.core.log;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of the topics. A job's topics carry its ID, so a reused job name shares nothing. */
public final class Topics {
  public static final LogPartition CONTROL = new LogPartition("ridethrough.control", 0);

  /** Holds the plan and the progress of an import from Kafka. */
  public static final LogPartition IMPORT_START = new LogPartition("ridethrough.import-start", 0);

  /** An empty topic whose creation completes an import. */
  public static final String IMPORT_END = "ridethrough.import-end";

  private static final Pattern JOB_TOPIC =
      Pattern.compile(
          "ridethrough\\.([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})\\.(?:input|checkpoints|input-v1-\\d+|table-\\d+|ledger|results|rejected)");

  private Topics() {}

  /** Returns the job that a topic belongs to, if it is a job's topic. */
  public static Optional<UUID> findJobId(String topic) {
    Matcher matcher = JOB_TOPIC.matcher(topic);
    return matcher.matches() ? Optional.of(UUID.fromString(matcher.group(1))) : Optional.empty();
  }

  public static boolean isInputTopic(String topic) {
    return topic.endsWith(".input");
  }

  /** Returns whether the block stores keep {@code topic}, whose records then have no order. */
  public static boolean isBlockTopic(String topic) {
    return isInputTopic(topic) || topic.endsWith(".checkpoints");
  }

  /** Returns whether {@code topics}, which are all topics of a log, hold a partial import. */
  public static boolean hasUnfinishedImport(List<String> topics) {
    return topics.contains(IMPORT_START.topic()) && !topics.contains(IMPORT_END);
  }

  public static LogPartition getInput(UUID jobId, int logPartition) {
    return new LogPartition(formatName(jobId, "input"), logPartition);
  }

  /**
   * Returns the ordered topic in which a migration has left one log partition's input of version 1.
   */
  public static LogPartition getMigratedInput(UUID jobId, int logPartition) {
    return new LogPartition(formatName(jobId, "input-v1-" + logPartition), 0);
  }

  /** The first worker that writes a checkpoint creates this topic. */
  public static LogPartition getCheckpoints(UUID jobId, int logPartition) {
    return new LogPartition(formatName(jobId, "checkpoints"), logPartition);
  }

  /** Returns an ordered topic that only a job with tables has. */
  public static LogPartition getTableShard(UUID jobId, int shard) {
    return new LogPartition(formatName(jobId, "table-" + shard), 0);
  }

  public static LogPartition getLedger(UUID jobId) {
    return new LogPartition(formatName(jobId, "ledger"), 0);
  }

  public static LogPartition getResults(UUID jobId) {
    return new LogPartition(formatName(jobId, "results"), 0);
  }

  public static LogPartition getRejected(UUID jobId) {
    return new LogPartition(formatName(jobId, "rejected"), 0);
  }

  public static List<TopicSpec> listJobTopics(UUID jobId, int logPartitionCount) {
    return List.of(
        createInputSpec(jobId, logPartitionCount),
        new TopicSpec(getLedger(jobId).topic(), 1, true),
        new TopicSpec(getResults(jobId).topic(), 1, true),
        new TopicSpec(getRejected(jobId).topic(), 1, true));
  }

  public static TopicSpec createInputSpec(UUID jobId, int logPartitionCount) {
    return new TopicSpec(getInput(jobId, 0).topic(), logPartitionCount, false);
  }

  private static String formatName(UUID jobId, String suffix) {
    return "ridethrough." + jobId + "." + suffix;
  }
}
