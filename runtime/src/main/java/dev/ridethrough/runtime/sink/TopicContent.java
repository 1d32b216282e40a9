package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanHistory;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * What a topic holds of one job. Kafka commits it with the topic's messages. See {@code
 * journal/sink-topic-content.md}.
 *
 * @param topicId the topic that it describes; a recreated topic has another ID
 * @param queryPositions by query index, the position up to which the topic has that query's
 *     versions; it has none of an absent query
 * @param planVersion the latest plan whose effects the other fields include
 * @param untrackedEndMillis a window that ends by this time may have {@link UntrackedRows}
 */
record TopicContent(
    UUID topicId,
    SinkFormat format,
    Map<Integer, SinkPosition> queryPositions,
    int planVersion,
    long untrackedEndMillis) {
  /** The {@code untrackedEndMillis} of a topic that must be read before its next message. */
  static final long UNKNOWN_END_MILLIS = 999_999_999_999_999_999L;

  /** Describes a topic without a stored description, whose queries all have {@code position}. */
  static TopicContent createInitial(
      String topic, UUID topicId, JobPlan plan, SinkPosition position) {
    return new TopicContent(
            topicId, plan.sinkFormat(), Map.of(), plan.getVersion(), UNKNOWN_END_MILLIS)
        .advanceQueries(topic, plan, position);
  }

  /** Returns the position of each query that {@code plan} writes to {@code topic}. */
  Map<Integer, SinkPosition> selectQueryPositions(String topic, JobPlan plan) {
    Map<Integer, SinkPosition> positions = new HashMap<>();
    IntStream.range(0, plan.queries().size())
        .filter(index -> !plan.isDiscarded(index))
        .filter(
            index ->
                plan.resultSink() != null
                    && topic.equals(plan.resultSink().findTopic(plan.queries().get(index).name())))
        .forEach(
            index -> positions.put(index, queryPositions.getOrDefault(index, SinkPosition.START)));
    return positions;
  }

  /** Returns whether a query of {@code topic} has left it before {@code topicPosition}. */
  boolean hasReturnedQuery(String topic, JobPlan plan, SinkPosition topicPosition) {
    return selectQueryPositions(topic, plan).values().stream()
        .anyMatch(
            position -> position.isAfter(SinkPosition.START) && topicPosition.isAfter(position));
  }

  /** Records that the queries which {@code plan} writes to {@code topic} have {@code position}. */
  TopicContent advanceQueries(String topic, JobPlan plan, SinkPosition position) {
    Map<Integer, SinkPosition> positions = new HashMap<>(queryPositions);
    positions.keySet().removeIf(plan::isDiscarded);
    selectQueryPositions(topic, plan)
        .forEach((index, current) -> positions.put(index, current.selectLater(position)));
    return new TopicContent(
        topicId, format, Map.copyOf(positions), planVersion, untrackedEndMillis);
  }

  /**
   * Includes the updates up to {@code plan}. The log forgets the rows of a discarded query, and
   * those of a topic that one update has removed and another has added again.
   */
  TopicContent applyUpdates(JobPlan plan) {
    if (plan.getVersion() <= planVersion) {
      return this;
    }
    List<PlanHistory.AppliedUpdate> updates =
        plan.history().updates().stream().filter(update -> update.version() > planVersion).toList();
    boolean mayHaveUntrackedRows =
        updates.size() < plan.getVersion() - planVersion
            || countUpdates(updates, change -> change.kind() == JobChange.Kind.QUERY_DISCARDED) > 0
            || countUpdates(updates, TopicContent::changesSink) > 1;
    return new TopicContent(
        topicId,
        format,
        queryPositions,
        plan.getVersion(),
        mayHaveUntrackedRows ? UNKNOWN_END_MILLIS : untrackedEndMillis);
  }

  TopicContent withUntrackedEnd(long endMillis) {
    return new TopicContent(topicId, format, queryPositions, planVersion, endMillis);
  }

  private static long countUpdates(
      List<PlanHistory.AppliedUpdate> updates, Predicate<JobChange> filter) {
    return updates.stream().filter(update -> update.changes().stream().anyMatch(filter)).count();
  }

  private static boolean changesSink(JobChange change) {
    return change.subject() instanceof String key && key.startsWith("results.kafka.");
  }
}
