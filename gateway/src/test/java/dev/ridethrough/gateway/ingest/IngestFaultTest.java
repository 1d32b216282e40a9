package dev.ridethrough.gateway.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks every response against the input log, while gateways and the log fail at random. */
class IngestFaultTest {
  private static final JobPlan PLAN = IngestFixture.planJob("producer_timeout: 2s", 2, 3);
  private static final int STEP_COUNT = 600;

  private record Attempt(IngestFixture.Batch batch, CompletableFuture<IngestReply> reply) {}

  private final List<Attempt> attempts = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("ingest.seedCount", 40));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void countsAcknowledgedRowsOnceAndRejectedRowsNever(long seed) {
    IngestFixture fixture = new IngestFixture(seed, PLAN);
    SplittableRandom random = fixture.scheduler.getRandom();
    fixture.cluster.getBroker().setConditions(new LinkConditions(0.03, 0.05, 0.03, 6_000));
    for (int step = 0; step < STEP_COUNT; step++) {
      IngestFixture.Batch batch = random.nextInt(3) == 0 ? findRetry(random) : null;
      if (batch == null) {
        batch = createBatch(fixture, random, step);
      }
      attempts.add(new Attempt(batch, fixture.sendBatch(random.nextInt(2), batch)));
      if (random.nextInt(40) == 0) {
        injectFault(fixture, random);
      }
      fixture.scheduler.runFor(random.nextLong(200));
    }
    fixture.cluster.getBroker().setConditions(LinkConditions.HEALTHY);
    fixture.cluster.getBroker().getClock().setSkewMillis(0);
    List.of(0, 1).forEach(index -> fixture.getGateway(index).getClock().setSkewMillis(0));
    fixture.scheduler.runFor(20_000);

    for (Attempt attempt : List.copyOf(attempts)) {
      if (attempt.batch.producer() != null && !isCompleted(attempt)) {
        IngestReply reply = fixture.postBatch(random.nextInt(2), attempt.batch);
        attempts.add(new Attempt(attempt.batch, CompletableFuture.completedFuture(reply)));
      }
    }
    assertThat(fixture.runAndGetSealed(4_000))
        .isGreaterThan(fixture.scheduler.getEpochMillis() - 4_000);
    // Rows up to a minute ahead of the clock are in a manifest only once their panes close.
    fixture.scheduler.runFor(120_000);
    checkResponses(fixture.listCountedKeys());
  }

  private void checkResponses(List<Long> countedKeyList) {
    Set<Long> countedKeys = new HashSet<>(countedKeyList);
    assertThat(countedKeys).isNotEmpty().hasSameSizeAs(countedKeyList);
    Set<Long> unknownBatchKeys = new HashSet<>();
    Map<Long, IngestReply> firstReplies = new HashMap<>();
    for (Attempt attempt : attempts) {
      long firstKey = attempt.batch.firstKey();
      if (!isCompleted(attempt)) {
        unknownBatchKeys.add(firstKey);
        continue;
      }
      IngestReply reply = attempt.reply.join();
      List<Integer> rejectedRows = reply.rejections().stream().map(Rejection::index).toList();
      for (int row = 0; row < attempt.batch.times().size(); row++) {
        if (!rejectedRows.contains(row) || !unknownBatchKeys.contains(firstKey)) {
          assertThat(countedKeys.contains(firstKey + row))
              .as("row=%d of %s with %s is counted", row, attempt.batch, reply)
              .isEqualTo(!rejectedRows.contains(row));
        }
      }
      if (!unknownBatchKeys.contains(firstKey)) {
        assertThat(reply).isEqualTo(firstReplies.computeIfAbsent(firstKey, _ -> reply));
      }
    }
  }

  private static boolean isCompleted(Attempt attempt) {
    return attempt.reply.state() == Future.State.SUCCESS;
  }

  /** A client that repeats an unfinished attempt has given up on it, so it counts as unknown. */
  private IngestFixture.@Nullable Batch findRetry(SplittableRandom random) {
    if (attempts.isEmpty()) {
      return null;
    }
    Attempt previous = attempts.get(Math.max(0, attempts.size() - 1 - random.nextInt(30)));
    attempts.stream()
        .filter(attempt -> attempt.batch == previous.batch && attempt.batch.producer() != null)
        .forEach(attempt -> attempt.reply.cancel(false));
    return previous.batch.producer() == null ? null : previous.batch;
  }

  private static IngestFixture.Batch createBatch(
      IngestFixture fixture, SplittableRandom random, int step) {
    long nowMillis = fixture.scheduler.getEpochMillis();
    long[] times = random.longs(random.nextInt(1, 6), nowMillis - 4_000, nowMillis).toArray();
    if (random.nextInt(5) == 0) {
      times[0] = nowMillis + random.nextLong(59_000, 63_000);
    }
    ProducerHeaders producer =
        step % 3 == 2
            ? null
            : new ProducerHeaders(
                "p" + step % 3, step / 3L % 70, step % 3 == 0 ? (Long) nowMillis : null);
    return fixture.createBatch(producer, times);
  }

  private static void injectFault(IngestFixture fixture, SplittableRandom random) {
    int index = random.nextInt(2);
    SimulatedProcess<IngestFixture.Gateway> gateway = fixture.getGateway(index);
    long durationMillis = random.nextLong(100, 8_000);
    switch (random.nextInt(7)) {
      case 0 -> {
        gateway.cutPower();
        fixture.startGateway(index);
      }
      case 1 -> gateway.pauseProcess(durationMillis);
      case 2 -> {
        gateway.getLog().setBlockedReads(Set.of(Log.ReadClass.CONTROL));
        fixture.scheduler.scheduleMillis(
            durationMillis, () -> gateway.getLog().setBlockedReads(Set.of()));
      }
      case 3 -> {
        String suffix = List.of("input", "ledger", "control").get(random.nextInt(3));
        fixture.scheduler.scheduleMillis(
            durationMillis, fixture.cluster.getBroker().addOutage(p -> p.topic().endsWith(suffix)));
      }
      case 4 -> gateway.getClock().setSkewMillis(random.nextLong(-5_000, 5_000));
      case 5 ->
          fixture.cluster.getBroker().getClock().setSkewMillis(random.nextLong(-5_000, 5_000));
      default -> fixture.closeWindows(index, fixture.scheduler.getEpochMillis());
    }
  }
}
