package dev.ridethrough.verification.run;

import dev.ridethrough.generator.Delivery;
import dev.ridethrough.generator.Load;
import dev.ridethrough.generator.LoadGenerator;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.history.IngestHistory;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.RequestHistory;
import dev.ridethrough.verification.history.ResultHistory;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.job.JobShape;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.oracle.Oracle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Producers, subscribers, pollers and the oracle, running against one submitted job. */
public final class CheckedRun implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

  /** Covers the job's watermark delay and the jitter of the readings. */
  private static final long KAFKA_TRAILER_MILLIS = 1_000;

  private final Workload workload;
  private final Delivery delivery;
  private final JobShape shape;
  private final boolean usesKafkaSource;
  private final Violations violations = new Violations(Progress::printLine);
  private final RequestHistory requestHistory = new RequestHistory();
  private final IngestHistory ingestHistory;
  private final ResultHistory resultHistory;
  private final Load generator;
  private final List<Subscriber> subscribers = new ArrayList<>();
  private final List<Poller> pollers = new ArrayList<>();
  private final List<FaultPeriod> faults = new CopyOnWriteArrayList<>();
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
  private final CompletableFuture<Void> loadCompletion;
  private volatile long loadEndMillis = Long.MAX_VALUE;
  private volatile long computedEndMillis;
  private long caughtUpAtMillis;
  private boolean isMachineShared;

  /** No clock advances the watermark of a backfill over HTTP beyond its last windows. */
  private boolean needsFinalWatermark;

  /**
   * Starts all clients.
   *
   * @param endMillis the end of a short window at which the load stops, or Long.MAX_VALUE
   * @param pollInterval the pause between two GET requests to one gateway
   * @param kafkaServers the broker whose topic, named as the job, gets the load; null for HTTP
   */
  public CheckedRun(
      Workload workload,
      Delivery delivery,
      JobShape shape,
      long endMillis,
      Duration pollInterval,
      @Nullable String kafkaServers) {
    this.workload = workload;
    this.delivery = delivery;
    this.shape = shape;
    ingestHistory =
        new IngestHistory(
            violations,
            requestHistory,
            System.currentTimeMillis(),
            delivery.countNamedProducers(workload),
            workload::getEarliestTimeMillis);
    resultHistory = new ResultHistory(shape.budget(), violations, Progress::printLine);
    ReadingSource source = new ReadingSource(workload);
    usesKafkaSource = kafkaServers != null;
    generator =
        kafkaServers == null
            ? new LoadGenerator(source, delivery, ingestHistory::recordOutcome)
            : new KafkaLoad(source, kafkaServers, delivery.job(), ingestHistory::recordOutcome);
    if (endMillis != Long.MAX_VALUE) {
      setLoadEnd(endMillis);
    }
    startReaders(pollInterval);
    Oracle oracle = new Oracle(source, shape, ingestHistory, resultHistory::setExpectedResult);
    startTask(() -> runOracle(oracle));
    loadCompletion = generator.startProducers();
    loadCompletion.exceptionally(
        failure -> {
          if (!executor.isShutdown()) {
            violations.addViolation(
                Promise.VALID_RECORD_IS_ACCEPTED, "a producer stopped: " + failure);
          }
          return null;
        });
  }

  public Workload getWorkload() {
    return workload;
  }

  public JobShape getShape() {
    return shape;
  }

  public String getJobName() {
    return delivery.job();
  }

  public Violations getViolations() {
    return violations;
  }

  public IngestHistory getIngestHistory() {
    return ingestHistory;
  }

  public ResultHistory getResultHistory() {
    return resultHistory;
  }

  public void addFault(FaultPeriod fault) {
    faults.add(fault);
  }

  public List<FaultPeriod> listFaults() {
    return List.copyOf(faults);
  }

  /** Allows for stalls that other programs cause; see {@link DelayChecker#checkDelays}. */
  public void setMachineShared(boolean isShared) {
    isMachineShared = isShared;
  }

  /** Reports the requests that failed although no fault explains it. */
  public void checkRequests() {
    requestHistory.checkRequests(listFaults(), isMachineShared, violations);
  }

  /** Returns whether the named producers are within one second of the clock. */
  public boolean isIngestCurrent() {
    long batchCount = countAnsweredBatches(delivery.countNamedProducers(workload));
    return workload.getIntervalStartMillis(batchCount) > System.currentTimeMillis() - 1_000;
  }

  /**
   * Waits until a load that began in the past, and its results, have reached the clock. The values
   * of the windows that have ended by then are checked, but not their delays.
   */
  public void waitForCatchUp() {
    waitForCatchUp(Duration.ofMillis(shape.longWindowMillis()));
  }

  public void waitForCatchUp(Duration timeout) {
    Waits.waitUntil(
        "the backlog to be processed",
        timeout,
        () ->
            isIngestCurrent()
                && isExactThrough(
                    shape.findShortWindowEnd(System.currentTimeMillis())
                        - shape.shortWindowMillis()));
    ignoreDelaysThrough(System.currentTimeMillis());
  }

  /** Checks the values, but not the delays, of the windows that end by {@code endMillis}. */
  public void ignoreDelaysThrough(long endMillis) {
    caughtUpAtMillis = endMillis;
  }

  /** Returns whether every window up to {@code endMillis} has had its exact result. */
  public boolean isExactThrough(long endMillis) {
    return isReceivedThrough(endMillis, timing -> timing.exactAtMillis().isPresent());
  }

  /** Returns whether every window up to {@code endMillis} has had a usable result. */
  public boolean isUsableThrough(long endMillis) {
    return isReceivedThrough(endMillis, timing -> timing.usableAtMillis().isPresent());
  }

  /** Stops the load, if it has no end yet at the next end of a short window, and waits for that. */
  public void finishLoad() {
    if (loadEndMillis == Long.MAX_VALUE) {
      setLoadEnd(shape.findShortWindowEnd(System.currentTimeMillis() + 500));
    }
    long answeredCount;
    long previousEndMillis;
    do {
      answeredCount = countAnsweredBatches();
      previousEndMillis = computedEndMillis;
    } while (!Waits.pollCondition(
            CONVERGENCE_TIMEOUT,
            () -> loadCompletion.isDone() && computedEndMillis >= loadEndMillis)
        && (answeredCount < countAnsweredBatches() || previousEndMillis < computedEndMillis));
    if (computedEndMillis < loadEndMillis) {
      violations.addViolation(
          Promise.SERVICE_RECOVERS, "batches stay unanswered from sequence=" + answeredCount);
    }
  }

  /**
   * Ends the run with the checks that need the whole history. All gateways must be up.
   *
   * @param exactTimeout how long to wait for exact results; zero if replay is held back for good
   * @param checksDelays false for a backfill, and where the machine's speed is unknown
   */
  public RunReport finishRun(Duration exactTimeout, boolean checksDelays) {
    finishLoad();
    Waits.pollCondition(
        CONVERGENCE_TIMEOUT,
        () ->
            isReceivedThrough(computedEndMillis, timing -> timing.publishedAtMillis().isPresent()));
    if (exactTimeout.isPositive()
        && !Waits.pollCondition(exactTimeout, () -> isExactThrough(computedEndMillis))) {
      resultHistory.listTimings().stream()
          .filter(timing -> timing.exactAtMillis().isEmpty())
          .forEach(
              timing ->
                  violations.addViolation(
                      Promise.EXACT_RESULT_FOLLOWS, timing.formatWindow() + " is not exact"));
    }
    if (exactTimeout.isPositive()) {
      waitForFinalResults(exactTimeout);
    }
    readAllResults();
    if (usesKafkaSource) {
      checkNoRejections();
    }
    checkSubscribers();
    resultHistory.checkWindowsWithoutInput(computedEndMillis);
    List<WindowTiming> timings =
        resultHistory.listTimings().stream()
            .filter(timing -> timing.endMillis() > caughtUpAtMillis)
            .toList();
    DelayChecker delays = new DelayChecker(timings, listFaults(), shape.allowedLatenessMillis());
    if (checksDelays) {
      delays.checkDelays(isMachineShared, violations);
    }
    close();
    return new RunReport(ingestHistory, resultHistory, delays, violations);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    generator.close();
  }

  private void setLoadEnd(long endMillis) {
    loadEndMillis = endMillis;
    needsFinalWatermark = !usesKafkaSource && LoadGenerator.isBackfill(endMillis);
    generator.setEndTime(getInputEndMillis());
  }

  /**
   * Only later messages advance a topic's watermark, so its producers go on until the last window
   * of the load is final. The oracle counts their late readings.
   */
  private long getInputEndMillis() {
    long endMillis = loadEndMillis;
    return usesKafkaSource && endMillis != Long.MAX_VALUE
        ? endMillis + shape.allowedLatenessMillis() + KAFKA_TRAILER_MILLIS
        : endMillis;
  }

  private boolean isReceivedThrough(long endMillis, Predicate<WindowTiming> condition) {
    return (computedEndMillis >= endMillis || endMillis <= workload.startMillis())
        && resultHistory.listTimings().stream()
            .filter(timing -> timing.endMillis() <= endMillis)
            .allMatch(condition);
  }

  private long countAnsweredBatches() {
    return countAnsweredBatches(workload.producerCount());
  }

  /** Other shards report their own rejections; their batches count once they are due. */
  private long countAnsweredBatches(int producerCount) {
    return IntStream.range(0, producerCount)
        .filter(delivery::includesProducer)
        .mapToLong(ingestHistory::countAnsweredBatches)
        .min()
        .orElseGet(() -> workload.countBatchesBefore(System.currentTimeMillis()));
  }

  private void startReaders(Duration pollInterval) {
    List<ApiClient> gateways =
        delivery.gatewayUrls().stream()
            .map(url -> new ApiClient(url, delivery.credentials()).withTimeout(READ_TIMEOUT))
            .toList();
    for (ApiClient gateway : gateways) {
      Poller poller =
          new Poller(gateway, delivery.job(), resultHistory, requestHistory, violations);
      Random random = new Random(pollers.size());
      pollers.add(poller);
      startTask(() -> poller.pollResults(shape.listQueries(), pollInterval, random));
    }
    for (Query query : shape.listQueries()) {
      gateways.forEach(gateway -> startSubscriber(List.of(gateway), query));
      startSubscriber(gateways, query);
    }
  }

  private void startSubscriber(List<ApiClient> gateways, Query query) {
    Subscriber subscriber =
        new Subscriber(gateways, delivery.job(), query, resultHistory, requestHistory, violations);
    subscribers.add(subscriber);
    startTask(subscriber::followResults);
  }

  private void startTask(Runnable task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (RuntimeException | OutOfMemoryError failure) {
            if (!executor.isShutdown()) {
              violations.addViolation(
                  Promise.RESULT_IS_WELL_FORMED, "a checking thread stopped: " + failure);
            }
          }
        });
  }

  private void runOracle(Oracle oracle) {
    while (oracle.getNextEndMillis() <= loadEndMillis) {
      if (countAnsweredBatches() < oracle.countRequiredBatches(getInputEndMillis())) {
        Waits.sleepFor(Duration.ofMillis(50));
      } else {
        long endMillis = oracle.getNextEndMillis();
        oracle.computeNextWindow(getInputEndMillis());
        computedEndMillis = endMillis;
      }
    }
  }

  private void waitForFinalResults(Duration timeout) {
    long latenessMillis = shape.allowedLatenessMillis();
    long endMillis = computedEndMillis;
    if (latenessMillis > 0 && needsFinalWatermark) {
      ApiClient gateway = pollers.getFirst().gateway();
      Waits.pollCondition(
          CONVERGENCE_TIMEOUT,
          () -> gateway.postWatermark(delivery.job(), endMillis + latenessMillis).status() == 200);
    }
    if (latenessMillis > 0
        && !Waits.pollCondition(
            timeout.plusMillis(latenessMillis),
            () -> isReceivedThrough(endMillis, timing -> timing.finalAtMillis().isPresent()))) {
      resultHistory.listTimings().stream()
          .filter(timing -> timing.endMillis() <= endMillis && timing.finalAtMillis().isEmpty())
          .forEach(
              timing ->
                  violations.addViolation(
                      Promise.FINAL_RESULT_FOLLOWS, timing.formatWindow() + " is not final"));
    }
  }

  private void readAllResults() {
    for (Poller poller : pollers) {
      boolean answered =
          Waits.pollCondition(
              CONVERGENCE_TIMEOUT,
              () -> {
                shape.listQueries().forEach(query -> poller.readRange(query, 0));
                return true;
              });
      if (!answered) {
        violations.addViolation(
            Promise.SERVICE_RECOVERS, poller.gateway().getBaseUrl() + " serves no results");
      }
    }
  }

  /** A Kafka producer gets no answer from the job, so only the list shows a rejection. */
  private void checkNoRejections() {
    ApiResponse response =
        pollers.getFirst().gateway().sendGet("/v1/jobs/" + delivery.job() + "/rejected");
    JsonNode rejected = response.requireStatus(200).parseJson().path("rejected");
    if (!rejected.isEmpty()) {
      violations.addViolation(Promise.HELD_RECORD_IS_ON_TIME, "rejected " + rejected.get(0));
    }
  }

  private void checkSubscribers() {
    Waits.pollCondition(
        CONVERGENCE_TIMEOUT,
        () ->
            subscribers.stream()
                .allMatch(
                    subscriber -> subscriber.listMissingVersions(computedEndMillis).isEmpty()));
    for (Subscriber subscriber : subscribers) {
      subscriber
          .listMissingVersions(computedEndMillis)
          .forEach(
              result ->
                  violations.addViolation(
                      Promise.SUBSCRIBER_GETS_FINAL_VERSION, subscriber + " lacks " + result));
    }
  }
}
