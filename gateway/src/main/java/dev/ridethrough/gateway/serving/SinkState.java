package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.result.codec.SinkPosition;

/**
 * What the results topic says about one topic of a job's sink.
 *
 * @param committedAtMillis by the log's clock, every message that follows the committed position
 *     was sent after this time
 */
record SinkState(ResultRecord.SinkProgress progress, long committedAtMillis) {
  static SinkState readFrom(ByteReader reader) {
    return new SinkState(ResultRecord.SinkProgress.readFrom(reader), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    progress.writeTo(writer).writeVarLong(committedAtMillis);
  }

  /**
   * Positions only grow, so a repeated record or one of a fenced session has no effect. A recreated
   * topic restarts the committed position.
   */
  SinkState mergeState(SinkState later) {
    SinkState newest =
        !later.progress.topicId().equals(progress.topicId())
                || later.progress.committed().isAfter(progress.committed())
            ? later
            : this;
    return later.progress.reserved().equals(SinkPosition.START)
        ? this
        : new SinkState(
            new ResultRecord.SinkProgress(
                progress.topicKey(),
                newest.progress.topicId(),
                newest.progress.committed(),
                progress.reserved().selectLater(later.progress.reserved())),
            newest.committedAtMillis);
  }
}
