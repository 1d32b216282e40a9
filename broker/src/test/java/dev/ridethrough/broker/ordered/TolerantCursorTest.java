package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedCluster.Machine;
import dev.ridethrough.core.log.LogCursor;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A delay-tolerant cursor waits long for its voter only while it knows of no reason to ask others.
 */
class TolerantCursorTest extends OrderedScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leavesAVoterWhoseConnectionCloses(int voterIndex) {
    startCluster(1, 3);
    LogCursor cursor = getClient().openCursor(history.topic, 0);
    cursor.setDelayTolerant(true);
    cluster.awaitRecord(cursor);
    cluster.scheduler.runFor(10);

    getMachine(voterIndex).process.killProcess();
    appendRecord();

    assertThat(cluster.scheduler.runUntil(() -> cursor.pollRecord() != null, 300)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leavesASilentVoterWhileItHasABacklog(int voterIndex) {
    startCluster(1, 3);
    int recordCount = 30;
    for (int index = 0; index < recordCount; index++) {
      writer.getAgent().appendValue(500_000);
      cluster.waitUntil("an append", writer.getAgent()::isIdle);
    }
    LogCursor cursor = getClient().openCursor(history.topic, 0);
    cursor.setDelayTolerant(true);
    cluster.awaitRecord(cursor);
    Machine voter = getMachine(voterIndex);

    cluster.cutPower(voter);
    long startMillis = cluster.scheduler.getElapsedMillis();
    for (int index = 0; index < recordCount; index++) {
      cluster.awaitRecord(cursor);
    }

    assertThat(cluster.scheduler.getElapsedMillis() - startMillis).isLessThan(1_000);
  }
}
