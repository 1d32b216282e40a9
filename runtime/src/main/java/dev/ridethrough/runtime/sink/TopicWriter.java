package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.SinkSubscription;
import java.util.List;

/** One topic of a session, and what the session's next transaction will leave in it. */
final class TopicWriter {
  private final String topic;
  private final UntrackedRows untrackedRows;
  private SinkPosition committed;
  private SinkPosition reserved;
  private TopicContent content;

  TopicWriter(
      String topic, TopicPositions start, TopicContent content, UntrackedRows untrackedRows) {
    this.topic = topic;
    this.untrackedRows = untrackedRows;
    this.content = content;
    committed = start.committed();
    reserved = start.reserved();
  }

  UntrackedRows getUntrackedRows() {
    return untrackedRows;
  }

  /**
   * Returns the positions that the transaction of {@code writes} commits.
   *
   * @param plan the latest plan that has the session's sink
   * @param reached the positions of the session after that transaction
   */
  TopicPositions prepareTransaction(
      List<SinkSubscription.Write> writes, JobPlan plan, TopicPositions reached) {
    content = content.applyUpdates(plan).advanceQueries(topic, plan, reached.committed());
    for (SinkSubscription.Write write : writes) {
      if (content.format() == SinkFormat.ROWS && write.topic().equals(topic)) {
        content =
            content.withUntrackedEnd(
                untrackedRows.prepareWindow(
                    write.result().version().windowEndMillis(), content.untrackedEndMillis()));
      }
    }
    committed = committed.selectLater(reached.committed());
    reserved = reserved.selectLater(reached.reserved());
    return new TopicPositions(committed, reserved, content);
  }
}
