package dev.ridethrough.gateway.serving;

import static dev.ridethrough.core.result.ResultStatus.APPROXIMATE;
import static dev.ridethrough.core.result.ResultStatus.EXACT;
import static dev.ridethrough.core.result.ResultStatus.UNAVAILABLE;
import static dev.ridethrough.gateway.serving.ResultFixture.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import dev.ridethrough.gateway.ingest.OpenInput;
import dev.ridethrough.simulator.LinkConditions;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ResultServiceTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final String LARGE_TEXT = "x".repeat(200_000);

  private ResultFixture fixture = new ResultFixture(1, DAY_MILLIS);

  @ParameterizedTest
  @CsvSource({"12000", "75000"})
  void servesFirstPollAfterPause(long pauseMillis) {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    Subscription subscription = openSubscription(gateway, null, null);
    fixture.publishResult(WINDOW_MILLIS, EXACT, "new");
    fixture.scheduler.runFor(pauseMillis);

    assertThat(listEnds(pollSubscription(gateway, subscription).results()))
        .containsExactly(WINDOW_MILLIS);
  }

  /** Windows 1 to 4 have input, 1 to 3 have closed, and 1 and 3 have a result. */
  @ParameterizedTest
  @CsvSource({"0, 100000, true", "20000, 20001, true", "0, 20000, false", "20001, 100000, false"})
  void findsClosedWindowWithoutResult(long fromEndMillis, long toEndMillis, boolean isExpected) {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    fixture.publishResult(WINDOW_MILLIS, EXACT, "first");
    fixture.publishResult(3 * WINDOW_MILLIS, APPROXIMATE, "third");
    UnreleasedInput input =
        new UnreleasedInput(TimeRanges.of(0, 4 * WINDOW_MILLIS), 3 * WINDOW_MILLIS, 4);

    boolean isPending =
        fixture.<Boolean>call(
            gateway,
            (service, callback) ->
                service.checkPendingWindows(
                    fixture.query, input, TimeRanges.of(fromEndMillis, toEndMillis), callback));

    assertThat(isPending).isEqualTo(isExpected);
  }

  @Test
  void refusesReadsWhileTheIndexIsBehind() {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    fixture.publishResult(WINDOW_MILLIS, APPROXIMATE, "old");
    fixture.listAllResults(gateway);
    gateway.getLog().setBlockedReads(Set.of(Log.ReadClass.CONTROL));
    fixture.publishResult(WINDOW_MILLIS, EXACT, "new");

    assertThatThrownBy(() -> fixture.listAllResults(gateway)).hasMessageContaining("caught up");

    gateway.getLog().setBlockedReads(Set.of());
    assertThat(fixture.listAllResults(gateway).getFirst().version().status()).isEqualTo(EXACT);
  }

  @Test
  void streamsTheWindowsOfChangedQueryThatPrecedeItsPlan() {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    Subscription subscription = openSubscription(gateway, null, null);
    fixture.publishResult(1, 2 * WINDOW_MILLIS, EXACT, "new SQL");
    subscription = pollSubscription(gateway, subscription).next();
    fixture.publishResult(0, WINDOW_MILLIS, EXACT, "old SQL");
    fixture.publishResult(1, 3 * WINDOW_MILLIS, EXACT, "new SQL");
    fixture.scheduler.runFor(1_000);

    gateway.submitTask(
        () ->
            gateway
                .getAgent()
                .applyPlan(fixture.query.jobId(), fixture.createChangedPlan(WINDOW_MILLIS)));

    assertThat(listEnds(pollSubscription(gateway, subscription).results()))
        .containsExactly(20_000L, 10_000L, 30_000L);
    assertThat(listEnds(fixture.listAllResults(gateway)))
        .containsExactly(10_000L, 20_000L, 30_000L);
  }

  @Test
  void streamsEveryWindowFromAStartAfterAnUpdateHasShortenedThem() {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    Subscription subscription = openSubscription(gateway, 0L, null).withMinWindowStart(3_000L);
    JobPlan plan = fixture.createChangedPlan(WINDOW_MILLIS, 2_000);
    gateway.submitTask(() -> gateway.getAgent().applyPlan(fixture.query.jobId(), plan));
    fixture.publishResult(0, WINDOW_MILLIS, EXACT, "starts earlier");
    fixture.publishResult(1, 12_000, EXACT, "ends before the next long window");
    fixture.scheduler.runFor(1_000);

    assertThat(listEnds(pollSubscription(gateway, subscription).results()))
        .containsExactly(12_000L);
  }

  @Test
  void endsStreamsWhenCutOffFromTheLog() {
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    Subscription subscription = openSubscription(gateway, null, null);
    gateway.getLog().setRequestsBlocked(true);
    long startMillis = fixture.scheduler.getElapsedMillis();

    assertThatThrownBy(
            () -> LongStream.range(0, 10).forEach(_ -> pollSubscription(gateway, subscription)))
        .hasMessageContaining("caught up");
    assertThat(fixture.scheduler.getElapsedMillis() - startMillis).isLessThan(10_000);
  }

  @Test
  void resumesOnAnotherGatewayBetweenWindowsThatShareAVersion() {
    fixture.publishResult(WINDOW_MILLIS, UNAVAILABLE, "");
    fixture.publishResult(2 * WINDOW_MILLIS, UNAVAILABLE, "");
    SimulatedProcess<ResultService> first = fixture.startGateway("a");
    Subscription subscription = openSubscription(first, null, null);
    fixture.appendRecord(fixture.codec.encodeProgress(List.of(TimeRanges.of(0, DAY_MILLIS))));
    ServedResult received = pollSubscription(first, subscription).results().getFirst();
    String eventId = subscription.position().advanceTo(received.version()).formatEventId();

    SimulatedProcess<ResultService> second = fixture.startGateway("b");
    Subscription resumed = openSubscription(second, null, StreamPosition.parseEventId(eventId));

    assertThat(listEnds(pollSubscription(second, resumed).results()))
        .containsExactly(2 * WINDOW_MILLIS);
  }

  /** The second fixture is the restored cluster: the same first result, and then later ones. */
  @ParameterizedTest
  @CsvSource({"2", "30"})
  void resumesWithEveryResultThatFollowsARestore(int lastWindowIndex) {
    fixture.publishResult(WINDOW_MILLIS, EXACT, "in the backup");
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    Subscription subscription = openSubscription(gateway, null, null);
    LongStream.range(2, 12)
        .forEach(index -> fixture.publishResult(index * WINDOW_MILLIS, EXACT, ""));
    fixture.scheduler.runFor(1_000);
    String eventId = pollSubscription(gateway, subscription).next().position().formatEventId();
    fixture = new ResultFixture(1, DAY_MILLIS);
    fixture.publishResult(WINDOW_MILLIS, EXACT, "in the backup");
    fixture.scheduler.runFor(60_000);
    List<Long> ends =
        LongStream.rangeClosed(2, lastWindowIndex)
            .mapToObj(index -> index * WINDOW_MILLIS)
            .toList();
    ends.forEach(endMillis -> fixture.publishResult(endMillis, EXACT, "after the restore"));

    gateway = fixture.startGateway("a");
    Subscription resumed = openSubscription(gateway, null, StreamPosition.parseEventId(eventId));

    assertThat(listEnds(pollSubscription(gateway, resumed).results())).isEqualTo(ends);
  }

  @Test
  void replaysCurrentVersionsInWindowOrderFromAStartTime() {
    for (long index : List.of(3L, 1L, 4L, 2L)) {
      fixture.publishResult(index * WINDOW_MILLIS, EXACT, "value");
    }
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");

    Subscription.Batch batch =
        pollSubscription(gateway, openSubscription(gateway, 2 * WINDOW_MILLIS, null));

    assertThat(listEnds(batch.results())).containsExactly(20_000L, 30_000L, 40_000L);
    assertThat(pollSubscription(gateway, batch.next()).results()).isEmpty();
  }

  @Test
  void restartsFromASnapshotAndReadsOldResultsFromTheLog() {
    fixture.startGateway("a");
    for (int index = 1; index <= 400; index++) {
      fixture.publishResult(index * WINDOW_MILLIS, EXACT, index + LARGE_TEXT);
      fixture.scheduler.runFor(20);
    }

    List<ServedResult> results = fixture.listAllResults(fixture.startGateway("b"));

    assertThat(results).hasSize(400);
    for (int index = 1; index <= 400; index++) {
      Object text =
          results
              .get(index - 1)
              .decodeResult()
              .groups()
              .getFirst()
              .rows()
              .getFirst()
              .values()
              .getFirst();
      assertThat(text.equals(index + LARGE_TEXT)).as("window %d", index).isTrue();
    }
  }

  @Test
  void trimsExpiredResultsAndRestoresAGatewayThatMissedThem() {
    fixture = new ResultFixture(1, 5_000);
    fixture.startGateway("a");
    SimulatedProcess<ResultService> paused = fixture.startGateway("b");
    fixture.scheduler.runFor(100);
    paused.getLog().setBlockedReads(Set.of(Log.ReadClass.CONTROL));
    fixture.publishResult(WINDOW_MILLIS, EXACT, "expires");
    fixture.scheduler.runFor(30_000);
    assertThat(
            fixture
                .cluster
                .getBroker()
                .findPartition(fixture.partition)
                .getOffsetRange()
                .startOffset())
        .isPositive();

    fixture.publishResult(WINDOW_MILLIS, APPROXIMATE, "from a zombie");
    fixture.publishResult(2 * WINDOW_MILLIS, EXACT, "current");
    paused.getLog().setBlockedReads(Set.of());

    assertThat(listEnds(fixture.listAllResults(paused))).containsExactly(2 * WINDOW_MILLIS);
  }

  @Test
  void publishesUnavailableOnlyForOverdueWindowsWithRows() {
    long startMillis = Scheduler.START_EPOCH_MILLIS;
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    fixture.publishResult(startMillis + 10_000, APPROXIMATE, "served");
    TimeRanges populatedTimes =
        TimeRanges.of(startMillis, startMillis + 20_000)
            .addRanges(TimeRanges.of(startMillis + 30_000, startMillis + 50_000));
    ClosedWindows closedWindows =
        new ClosedWindows(
            startMillis + 50_000,
            populatedTimes,
            TimeRanges.EMPTY,
            endMillis -> endMillis + 500,
            OpenInput.NONE);
    fixture.scheduler.runFor(54_000);

    gateway.submitTask(
        () -> gateway.getAgent().publishOverdueWindows(fixture.query.jobId(), closedWindows));
    fixture.scheduler.runFor(500);

    List<ServedResult> results = fixture.listAllResults(gateway);
    assertThat(listEnds(results))
        .containsExactly(startMillis + 10_000, startMillis + 20_000, startMillis + 40_000);
    assertThat(results.getFirst().version().status()).isEqualTo(APPROXIMATE);
    assertThat(results.getLast().decodeResult().reason()).isNotBlank();
  }

  @ParameterizedTest
  @CsvSource({"500, 13000", "11500, 13500", "14000, 14500", "20000, 33000"})
  void publishesUnavailableAtDeadlineThatDependsOnClose(
      long closeDelayMillis, long expectedDelayMillis) {
    long endMillis = Scheduler.START_EPOCH_MILLIS + 10_000;
    SimulatedProcess<ResultService> gateway = fixture.startGateway("a");
    ClosedWindows closedWindows =
        new ClosedWindows(
            endMillis,
            TimeRanges.of(endMillis - 1, endMillis),
            TimeRanges.EMPTY,
            _ -> endMillis + closeDelayMillis,
            OpenInput.NONE);
    for (long marginMillis : List.of(-200L, 0L)) {
      fixture.scheduler.runFor(
          endMillis + expectedDelayMillis + marginMillis - fixture.scheduler.getEpochMillis());
      gateway.submitTask(
          () -> gateway.getAgent().publishOverdueWindows(fixture.query.jobId(), closedWindows));
      fixture.scheduler.runFor(100);
      assertThat(fixture.listAllResults(gateway)).hasSize(marginMillis < 0 ? 0 : 1);
    }
  }

  @Test
  void keepsOneAppendOfUnavailableVersionsInFlight() {
    AtomicBoolean isBlocked = new AtomicBoolean();
    List<Callback<?>> blockedAppends = new ArrayList<>();
    SimulatedProcess<ResultService> gateway =
        fixture.cluster.startProcess(
            "a",
            Role.GATEWAY,
            "rack",
            environment -> new ResultService(blockAppends(environment, isBlocked, blockedAppends)));
    gateway.submitTask(
        () -> gateway.getAgent().openJob(fixture.query.jobId(), fixture.query.plan()));
    fixture.listAllResults(gateway);
    isBlocked.set(true);
    long endMillis = 200 * WINDOW_MILLIS;
    ClosedWindows windows =
        new ClosedWindows(
            endMillis,
            TimeRanges.of(0, endMillis),
            TimeRanges.EMPTY,
            _ -> endMillis,
            OpenInput.NONE);
    Runnable runRounds =
        () -> {
          for (int round = 0; round < 4; round++) {
            gateway.submitTask(
                () -> gateway.getAgent().publishOverdueWindows(fixture.query.jobId(), windows));
            fixture.scheduler.runFor(250);
          }
        };

    runRounds.run();
    assertThat(blockedAppends.size()).isEqualTo(1);

    blockedAppends.forEach(callback -> callback.handleFailure(new TimeoutException()));
    runRounds.run();
    assertThat(blockedAppends.size()).isEqualTo(2);
  }

  /** Returns an environment whose log only collects appends while {@code isBlocked} is set. */
  private static NodeEnvironment blockAppends(
      NodeEnvironment environment, AtomicBoolean isBlocked, List<Callback<?>> blockedAppends) {
    Log log =
        (Log)
            Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> {
                  if (isBlocked.get() && method.getName().equals("appendRecord")) {
                    blockedAppends.add((Callback<?>) arguments[arguments.length - 1]);
                    return null;
                  }
                  return method.invoke(environment.log(), arguments);
                });
    return new NodeEnvironment(
        environment.identity(),
        environment.clock(),
        environment.random(),
        log,
        environment.transport(),
        environment.tasks(),
        environment.memory());
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neverServesAnOlderVersionUnderFaults(long seed) {
    fixture = new ResultFixture(seed, DAY_MILLIS);
    fixture.cluster.getBroker().setConditions(new LinkConditions(0.05, 0.1, 0.1, 300));
    fixture.cluster.getBroker().setStaleReadProbability(0.3);
    SplittableRandom random = new SplittableRandom(seed);
    List<SimulatedProcess<ResultService>> gateways =
        new ArrayList<>(List.of(fixture.startGateway("0"), fixture.startGateway("1")));
    Map<Long, Long> readVersions = new HashMap<>();
    Map<Long, Long> streamedVersions = new HashMap<>();
    StreamPosition position = StreamPosition.ofFirstVersion(fixture.query.jobId());
    for (int step = 0; step < 100; step++) {
      ResultStatus status = ResultStatus.values()[random.nextInt(3)];
      fixture.publishResult(random.nextLong(1, 30) * WINDOW_MILLIS, status, LARGE_TEXT);
      int index = random.nextInt(2);
      if (random.nextInt(10) == 0) {
        gateways.get(index).killProcess();
        gateways.set(index, fixture.startGateway(Integer.toString(index)));
      }
      try {
        recordVersions(fixture.listAllResults(gateways.get(index)), readVersions);
        position = receiveBatch(gateways.get(1 - index), position, streamedVersions);
      } catch (CompletionException refusal) {
        // A gateway may refuse a read under faults.
      }
    }

    fixture.cluster.getBroker().setConditions(LinkConditions.HEALTHY);
    fixture.cluster.getBroker().setStaleReadProbability(0);
    fixture.scheduler.runFor(10_000);
    recordVersions(fixture.listAllResults(gateways.getFirst()), readVersions);
    for (int batchCount = 0; batchCount < 30; batchCount++) {
      position = receiveBatch(gateways.getLast(), position, streamedVersions);
    }
    assertThat(streamedVersions).isNotEmpty().isEqualTo(readVersions);
  }

  private StreamPosition receiveBatch(
      SimulatedProcess<ResultService> gateway, StreamPosition position, Map<Long, Long> versions) {
    Subscription.Batch batch = pollSubscription(gateway, openSubscription(gateway, null, position));
    recordVersions(batch.results(), versions);
    return batch.next().position();
  }

  private static void recordVersions(List<ServedResult> results, Map<Long, Long> versionsByEnd) {
    for (ServedResult result : results) {
      long version = result.version().version();
      Long previous = versionsByEnd.put(result.version().windowEndMillis(), version);
      assertThat(version).isGreaterThanOrEqualTo(previous == null ? 0 : previous);
    }
  }

  private Subscription openSubscription(
      SimulatedProcess<ResultService> gateway, Long fromMillis, StreamPosition position) {
    return fixture.call(
        gateway,
        (service, callback) ->
            service.openSubscription(fixture.query, fromMillis, position, callback));
  }

  private Subscription.Batch pollSubscription(
      SimulatedProcess<ResultService> gateway, Subscription subscription) {
    return fixture.call(
        gateway, (service, callback) -> service.pollSubscription(subscription, callback));
  }

  private static List<Long> listEnds(List<ServedResult> results) {
    return results.stream().map(result -> result.version().windowEndMillis()).toList();
  }
}
