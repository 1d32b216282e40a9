package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.codec.SinkPosition;

/**
 * How far a sink has written its topic.
 *
 * @param committed the position of the last committed version
 * @param reserved no later version was sent, in a committed or an aborted transaction
 */
record TopicPositions(SinkPosition committed, SinkPosition reserved) {
  static final TopicPositions START = new TopicPositions(SinkPosition.START, SinkPosition.START);

  TopicPositions selectLater(TopicPositions other) {
    return new TopicPositions(
        committed.selectLater(other.committed), reserved.selectLater(other.reserved));
  }
}
