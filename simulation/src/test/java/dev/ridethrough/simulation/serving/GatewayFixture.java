package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;

/** Two gateways on a simulated cluster, and calls that run the simulation until they complete. */
abstract class GatewayFixture {
  static final String SOURCE_TEXT =
      """
      name: clicks
      source: {name: events, columns: {id: BIGINT, ts: TIMESTAMP}, partition_key: id, event_time: ts}
      error_budget: 0
      queries:
        totals:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS row_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;
  static final JobPlan PLAN = JobPlanner.planJob(SOURCE_TEXT, new ClusterSize(1, 1));

  final SimulatedCluster cluster = new SimulatedCluster(1);
  final SimulatedProcess<GatewayNode> first = startGateway("gateway-0");
  final SimulatedProcess<GatewayNode> second = startGateway("gateway-1");

  @BeforeEach
  void awaitStartup() {
    cluster.getScheduler().runFor(1_000);
  }

  SimulatedProcess<GatewayNode> startGateway(String id) {
    return cluster.startProcess(id, Role.GATEWAY, "rack-" + id, GatewayNode::new);
  }

  CompletableFuture<UUID> submitJob(SimulatedProcess<GatewayNode> process) {
    return startCall(
        process, (gateway, callback) -> gateway.submitJob(SOURCE_TEXT, PLAN, callback));
  }

  JobState findJob(SimulatedProcess<GatewayNode> process) {
    return awaitOutcome(
        this.<JobState>startCall(
            process, (gateway, callback) -> gateway.findJob("clicks", callback)));
  }

  <T> CompletableFuture<T> startCall(
      SimulatedProcess<GatewayNode> process, BiConsumer<GatewayNode, Callback<T>> call) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    process.submitTask(() -> call.accept(process.getAgent(), createCallback(outcome)));
    return outcome;
  }

  static <T> Callback<T> createCallback(CompletableFuture<T> outcome) {
    return Callback.of(outcome::complete, outcome::completeExceptionally);
  }

  <T> T awaitOutcome(CompletableFuture<T> outcome) {
    assertThat(cluster.getScheduler().runUntil(outcome::isDone, 60_000)).isTrue();
    return outcome.join();
  }
}
