package dev.ridethrough.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.ordered.OrderedClient;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.simulator.SimulatedDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An operator trusts the status under random faults. Whenever it tolerates rack losses, that many
 * brokers lose their disks, after which the log must still commit and hold every record.
 */
final class StatusAccuracyTest extends StoreScenario {
  /** A store's readiness counts for 5 s, and a status for 2 s. */
  private static final long STATUS_DELAY_MILLIS = 8_000;

  private final List<Runnable> repairs = new ArrayList<>();
  private Random random;

  /** {@code -Dstatus.seeds=N} runs more seeds. */
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("status.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void survivesEveryLossThatTheStatusTolerates(long seed) {
    random = new Random(new Random(seed).nextLong());
    int faultTolerance = seed % 3 == 2 ? 2 : 1;
    startBrokers(seed % 3 == 0 ? 3 : 5, faultTolerance);
    OrderedClient client =
        cluster
            .startBrokerProcess(
                "operator",
                "rack-5",
                node ->
                    new OrderedClient(
                        listAddresses(), node.clock(), node.random(), node.transport()))
            .getAgent();
    for (int round = 0; round < 4; round++) {
      int faultCount = random.nextInt(faultTolerance + 2);
      for (int count = 0; count < faultCount; count++) {
        injectFault(drawBrokers(2));
        appendToEachPartition(1_000);
      }
      scheduler.runFor(random.nextInt(4) == 0 ? 150_000 : STATUS_DELAY_MILLIS);
      if (faultCount <= faultTolerance) {
        assertThat(
                log.findProblem(JOB_ID)
                    .filter(problem -> problem.kind() == LogProblem.Kind.STORES_DOWN))
            .isEmpty();
      }

      int lossCount = client.getRedundancy().toleratedRackLossCount();
      if (lossCount > 0) {
        drawBrokers(lossCount).forEach(this::destroyDisks);
        scheduler.runFor(2_000);
        CompletableFuture<List<String>> topics = new CompletableFuture<>();
        log.listTopics(Callback.of(topics::complete, topics::completeExceptionally));
        waitUntil(topics::isDone);
        assertThat(topics).as("a commit after lossCount=%d", lossCount).isCompleted();
      }

      repairs.forEach(Runnable::run);
      repairs.clear();
      fleet.listMachines().forEach(BrokerMachine::restartIfDead);
      waitUntil(
          () ->
              fleet.findIncompleteBroker() == null
                  && client.getRedundancy().toleratedRackLossCount() == faultTolerance);
      assertThat(readRecordIds()).containsAll(acknowledgedIds);
    }
  }

  private List<BrokerMachine> drawBrokers(int count) {
    List<BrokerMachine> brokers = new ArrayList<>(fleet.listMachines());
    Collections.shuffle(brokers, random);
    return brokers.subList(0, count);
  }

  private void injectFault(List<BrokerMachine> brokers) {
    BrokerMachine broker = brokers.getFirst();
    switch (random.nextInt(4)) {
      case 0 -> broker.getProcess().killProcess();
      case 1 -> broker.cutPower();
      case 2 -> {
        SimulatedDisk disk = broker.getDisks().blocks();
        disk.setCapacityBytes(0);
        repairs.add(() -> disk.setCapacityBytes(1L << 30));
        scheduler.runFor(1_000);
      }
      default ->
          repairs.add(
              cluster
                  .getNetwork()
                  .addPartition(
                      (from, to) ->
                          from.rack().equals(broker.getRack())
                              && to.rack().equals(brokers.getLast().getRack())));
    }
  }
}
