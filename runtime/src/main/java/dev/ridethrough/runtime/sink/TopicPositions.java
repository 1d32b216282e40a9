package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.codec.SinkPosition;
import org.jspecify.annotations.Nullable;

/**
 * How far a sink has written its topic.
 *
 * @param committed the position of the last committed version
 * @param reserved no later version was sent, in a committed or an aborted transaction
 * @param content null unless a session of this release has stored the positions
 */
record TopicPositions(
    SinkPosition committed, SinkPosition reserved, @Nullable TopicContent content) {
  static final TopicPositions START = new TopicPositions(SinkPosition.START, SinkPosition.START);

  /** Reserves more than any log has, so that every later session of the job refuses the topic. */
  static final TopicPositions DIVERGED =
      new TopicPositions(SinkPosition.START, new SinkPosition(999_999_999_999_999_999L, 0, 0));

  TopicPositions(SinkPosition committed, SinkPosition reserved) {
    this(committed, reserved, null);
  }
}
