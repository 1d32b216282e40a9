package dev.ridethrough.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.PlanHistory;
import org.junit.jupiter.api.Test;

/** Samples of those parts of version 5 that the samples of whole logs lack. */
class ControlFormatTest {
  private static final int VERSION = 5;

  @Test
  void readsTheStallOfAWorker() {
    String json =
        """
        {"type":"node_stalled","node":{"id":"w","incarnation":2,"role":"WORKER","rack":"r",\
        "address":"a","url":"u"},"stallPpm":7}\
        """;
    var worker = new NodeIdentity("w", 2, NodeIdentity.Role.WORKER, "r", "a", "u");

    assertThat(ControlRecord.decodeRecord(addVersion(json)))
        .isEqualTo(new ControlRecord.NodeStalled(worker, 7));
  }

  @Test
  void readsTheTimesOfASubmissionAndOfADiscard() {
    String json =
        """
        {"lifetimes":[{"planVersion":0,"afterEndMillis":0,"lastEndMillis":9,"discardedMillis":8,\
        "stoppedMillis":3}],"epochs":[],"previousBudgets":[],"updates":[],"submittedAtMillis":4}\
        """;

    PlanHistory history = JsonCodec.decodeValue(VERSION, addVersion(json), PlanHistory.class);

    assertThat(history.lifetimes().getFirst().stoppedMillis()).isEqualTo(3);
    assertThat(history.submittedAtMillis()).isEqualTo(4);
  }

  private static byte[] addVersion(String json) {
    return ((char) VERSION + json).getBytes(UTF_8);
  }
}
