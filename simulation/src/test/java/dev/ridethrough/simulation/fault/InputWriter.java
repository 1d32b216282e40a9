package dev.ridethrough.simulation.fault;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.simulator.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client of the brokers that writes input without a job. */
final class InputWriter {
  private InputWriter() {}

  /** Starts a process that creates a topic and appends a record of {@code byteCount} bytes. */
  static CompletableFuture<Long> appendRecord(SimulatedCluster cluster, int byteCount) {
    CompletableFuture<Long> outcome = new CompletableFuture<>();
    cluster.startProcess(
        "writer",
        NodeIdentity.Role.GATEWAY,
        "rack-1",
        node -> {
          node.log()
              .createTopics(List.of(new TopicSpec("a.input", 1, false)), Callback.ignoreOutcome());
          node.log()
              .appendRecord(
                  new LogPartition("a.input", 0),
                  1,
                  new byte[byteCount],
                  Log.AppendMode.IMMEDIATE,
                  Callback.of(outcome::complete, outcome::completeExceptionally));
          return () -> 0;
        });
    return outcome;
  }
}
