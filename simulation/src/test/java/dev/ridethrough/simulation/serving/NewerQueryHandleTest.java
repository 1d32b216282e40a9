package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NewerQueryHandleTest extends UpdateFixture {
  @Test
  void servesAddedQueryBeforeGatewayHasAppliedTheUpdate() {
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    submitJobWithQueries("");
    findJob(second);
    second.getLog().setBlockedReadPartitions(Set.of(Topics.CONTROL));
    String added =
        SOURCE_TEXT.substring(SOURCE_TEXT.indexOf("  totals:")).replace("totals", "added");
    awaitOutcome(updateJob(first, SOURCE_TEXT + added, Set.of()));
    ingestRows(first, List.of(List.of(1L, 5_000L)));
    closeWindows(first, 6_000);
    cluster.getScheduler().runFor(3_000);
    QueryHandle query = listResults(first, "added").getFirst().query();

    List<ServedResult> results =
        awaitOutcome(
            this.<List<ServedResult>>startCall(
                second,
                (gateway, callback) ->
                    gateway.getResultService().listLatestResults(query, 10, callback)));

    assertThat(results).map(ServedResult::getWindowStartMillis).containsExactly(5_000L);
  }
}
