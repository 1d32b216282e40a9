package dev.ridethrough.benchmarks.interfaces;

import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.run.Testbed;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Times the delivery of a live job's top-20 results to many subscribers, at 2M readings/s. */
record SubscriberCase(LocalCluster cluster, CaseReport report) {
  void measureSubscribers() {
    measureDelays("subscribers_10", 10, false, 20_000, CheckedJob::runGenerator);
    // Such a producer holds a window until a batch 500 ms past its end is acknowledged.
    measureDelays(
        "subscribers_1000_derived_watermark",
        1_000,
        false,
        20_000,
        job -> job.postBatches(BatchFormat.ARROW, 32));
    measureDelays("subscribers_1000", 1_000, false, 60_000, CheckedJob::runGenerator);
    measureDelays("subscribers_10000_districts", 10_000, true, 60_000, CheckedJob::runGenerator);
  }

  /** Submits a live job of 2M readings/s for {@link TimedSubscribers}. */
  static CheckedJob submitLiveJob(LocalCluster cluster, long spanMillis) {
    return new CheckedJob(
        cluster,
        new InputSize(InputSize.FULL_POPULATION, 25_000, 8, 100, spanMillis),
        Testbed.getNextStartMillis() + 1_000,
        List.of(TimedSubscribers.LONG_WINDOW_MILLIS),
        Map.of());
  }

  private void measureDelays(
      String name,
      int subscriberCount,
      boolean selectsDistrict,
      long spanMillis,
      Consumer<CheckedJob> sender) {
    try (CheckedJob job = submitLiveJob(cluster, spanMillis)) {
      Stopwatch stopwatch = new Stopwatch(cluster);
      CompletableFuture<Void> load = Tasks.startTask(() -> sender.accept(job));
      TimedSubscribers subscribers = new TimedSubscribers(job);
      subscribers.followJob(subscriberCount, selectsDistrict);
      load.join();
      job.waitForExactResults();
      Map<String, Long> figures = stopwatch.listTimes();
      report.addViolations(subscribers.checkEvents(figures));
      report.addCase(name, figures);
    }
  }
}
