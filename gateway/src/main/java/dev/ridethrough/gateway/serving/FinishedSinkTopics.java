package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.core.time.TimeRanges;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A sink's topic is <em>finished</em> once all its queries are removed, their windows are final,
 * and Kafka has committed their versions. The sink continues without it, and it delays no expiry.
 */
final class FinishedSinkTopics {
  private FinishedSinkTopics() {}

  static Set<String> listTopics(JobPlan plan, ResultIndex index) {
    if (!(plan.resultSink() instanceof KafkaEndpoint sink) || sink.queryTopics() == null) {
      return Set.of();
    }
    Set<String> unfinishedTopics =
        IntStream.range(0, plan.queries().size())
            .boxed()
            .<String>mapMulti(
                (queryIndex, topics) -> {
                  if (sink.findTopic(plan.queries().get(queryIndex).name()) instanceof String topic
                      && !isQueryFinished(plan, index, queryIndex, topic)) {
                    topics.accept(topic);
                  }
                })
            .collect(Collectors.toSet());
    return sink.listTopics().stream()
        .filter(topic -> !unfinishedTopics.contains(topic))
        .collect(Collectors.toSet());
  }

  private static boolean isQueryFinished(
      JobPlan plan, ResultIndex index, int queryIndex, String topic) {
    QueryIndex query = index.getQuery(queryIndex);
    TimeRanges pendingEnds =
        plan.getActiveEnds(queryIndex)
            .subtractRanges(
                plan.source().allowsLateness() ? query.getFinalEnds() : query.getFinishedEnds());
    SinkPosition committed = index.getSinkProgress(SinkFeed.computeTopicKey(topic)).committed();
    return WindowEnds.countWindows(plan.queries().get(queryIndex).window(), pendingEnds) == 0
        && query.selectChangesDescending(Long.MAX_VALUE).stream()
            .limit(1)
            .map(last -> new SinkPosition(last.version(), queryIndex, last.windowEndMillis()))
            .noneMatch(position -> position.isAfter(committed));
  }
}
