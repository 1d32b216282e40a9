package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.PartitionLayout;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives {@link RecoveryConditions} from one job's placement and this worker's measurements. */
final class RecoveryEstimator {
  /** The share of a saturated worker that the replay scheduler still gives to replay. */
  private static final double MIN_SPARE_FRACTION = 0.1;

  /**
   * A catch-up runs at this share of the measured speed, as the rack's store has failed too and all
   * survivors fetch, allocate and compile at once. See journal/continuous-protection.md.
   */
  private static final double CATCH_UP_EFFICIENCY = 0.4;

  /**
   * A result waits for the slowest standby of a lost rack. Of this many, one has a slow machine or
   * a slow broker, and takes ten times the estimate. See journal/slow-workers.md.
   */
  private static final int MIN_WIDE_TAKEOVER_STANDBY_COUNT = 10;

  /** Even that standby fetches this much within the watermark delay. */
  private static final double MAX_WIDE_TAKEOVER_FETCH_BYTES = 3e6;

  private static final double PRIOR_BYTES_PER_ROW = 16;
  private static final long EVENT_SPEED_SAMPLE_MILLIS = 1_000;

  /** The usual delay is the median of this many, so that one recovery does not move it. */
  private static final int DELAY_SAMPLE_COUNT = 5;

  /** From the last early partial of a worker until the mergers have it. */
  private static final long EARLY_DELIVERY_MILLIS = 20;

  private final NodeEnvironment environment;
  private final WorkerSpeed speed;

  /** By standby, how many partitions it takes over if this worker's rack fails. */
  private final Map<NodeIdentity, Integer> takeoverCounts = new HashMap<>();

  private final Map<NodeIdentity, BitSet> fetchedLogPartitions = new HashMap<>();
  private final Map<NodeIdentity, Double> reportedUtilizations = new HashMap<>();
  private final Deque<Long> delaySamples = new ArrayDeque<>();
  private long measuredDelayMillis;
  private long earlyCloseLeadMillis;
  private long previousEarlyCloseLeadMillis;
  private long earlyCloseStepMillis;
  private long closedTimeMillis;
  private long unfinishedEndMillis = Long.MAX_VALUE;
  private long placementVersion;
  private double eventSpeed = 1;
  private long sampleTimeMillis;
  private long sampleClosedTimeMillis;

  RecoveryEstimator(NodeEnvironment environment, WorkerSpeed speed) {
    this.environment = environment;
    this.speed = speed;
  }

  void handleJobChange(JobState job, long firstUnfinishedEndMillis) {
    if (placementVersion != job.getPlacement().getVersion()) {
      placementVersion = job.getPlacement().getVersion();
      countTakeovers(job);
    }
    if (closedTimeMillis != job.getClosedTimeMillis()) {
      closedTimeMillis = job.getClosedTimeMillis();
      updateEarlyCloseLead(job);
    }
    if (job.isLive() && firstUnfinishedEndMillis > unfinishedEndMillis) {
      addDelaySample(environment.clock().getEpochMillis() - unfinishedEndMillis);
    }
    // A window with later closed ones is a backlog, which says nothing about the usual delay.
    unfinishedEndMillis =
        job.isLive() && firstUnfinishedEndMillis >= job.getClosedTimeMillis()
            ? firstUnfinishedEndMillis
            : Long.MAX_VALUE;
    long nowMillis = environment.clock().getMonotonicMillis();
    long advanceMillis = job.getClosedTimeMillis() - sampleClosedTimeMillis;
    if (advanceMillis > 0
        && (sampleClosedTimeMillis == 0
            || nowMillis - sampleTimeMillis >= EVENT_SPEED_SAMPLE_MILLIS)) {
      eventSpeed =
          sampleClosedTimeMillis == 0 ? 1 : (double) advanceMillis / (nowMillis - sampleTimeMillis);
      sampleTimeMillis = nowMillis;
      sampleClosedTimeMillis = job.getClosedTimeMillis();
    }
  }

  void recordEarlyCloseStep() {
    earlyCloseStepMillis = environment.clock().getEpochMillis();
  }

  void setUtilization(NodeIdentity standby, double utilization) {
    reportedUtilizations.put(standby, utilization);
  }

  /** A standby is as loaded as this worker until it reports otherwise. */
  double getUtilization(@Nullable NodeIdentity standby) {
    return reportedUtilizations.getOrDefault(standby, speed.getLiveUtilization());
  }

  /** Assumes that the partition's standby aggregates a row as fast as this worker. */
  RecoveryConditions estimateConditions(
      JobState job, int partition, int ownedCount, InputTotals input) {
    PartitionLayout layout = job.getPlan().layout();
    NodeIdentity standby = job.getAssignment(partition).standby();
    double takeoverCount = takeoverCounts.getOrDefault(standby, 1);
    double addedUtilization = speed.getLiveUtilization() * takeoverCount / Math.max(1, ownedCount);
    double spareFraction =
        Math.max(MIN_SPARE_FRACTION, 1 - getUtilization(standby) - addedUtilization);
    double aggregationSeconds = takeoverCount * speed.getSecondsPerRow();
    double bytesPerRow = (input.byteCount() + PRIOR_BYTES_PER_ROW) / (input.rowCount() + 1);
    // A standby fetches a whole log partition to read any of its partitions.
    double fetchedBytesPerRow =
        (double) layout.partitionCount()
            / layout.logPartitionCount()
            * (fetchedLogPartitions.get(standby) instanceof BitSet fetched
                ? fetched.cardinality()
                : 1)
            * bytesPerRow;
    double fetchSeconds = fetchedBytesPerRow * speed.getFetchSecondsPerByte();
    // Fetches are measured in recoveries, so only their prior lacks the loss of efficiency.
    double idealSeconds =
        Math.max(
            aggregationSeconds / spareFraction,
            Math.min(fetchSeconds, fetchedBytesPerRow * speed.getPriorFetchSecondsPerByte()));
    Long replayLimit = job.getPlan().recovery().maxReplayRowsPerSecond();
    return new RecoveryConditions(
        1 / Math.max(idealSeconds / CATCH_UP_EFFICIENCY, fetchSeconds),
        1 / Math.max(aggregationSeconds, fetchSeconds),
        replayLimit == null ? Double.POSITIVE_INFINITY : Math.max(1, replayLimit) / takeoverCount,
        job.isLive() ? 1 : eventSpeed,
        measuredDelayMillis,
        job.getMergeTree().getRoot().level() + 1,
        layout.partitionCount(),
        job.isLive(),
        job.isLive() ? earlyCloseLeadMillis : 0,
        job.isLive() && takeoverCounts.size() >= MIN_WIDE_TAKEOVER_STANDBY_COUNT
            ? MAX_WIDE_TAKEOVER_FETCH_BYTES / fetchedBytesPerRow
            : Double.POSITIVE_INFINITY);
  }

  /** The shorter lead of the last two panes counts. A pane without an early close has none. */
  private void updateEarlyCloseLead(JobState job) {
    long closeMillis = closedTimeMillis + job.getPlan().source().watermarkDelayMillis();
    long leadMillis =
        earlyCloseStepMillis < closedTimeMillis
            ? 0
            : Math.max(0, closeMillis - earlyCloseStepMillis - EARLY_DELIVERY_MILLIS);
    earlyCloseLeadMillis = Math.min(leadMillis, previousEarlyCloseLeadMillis);
    previousEarlyCloseLeadMillis = leadMillis;
  }

  private void countTakeovers(JobState job) {
    takeoverCounts.clear();
    fetchedLogPartitions.clear();
    for (int partition = 0; partition < job.getPlan().layout().partitionCount(); partition++) {
      Assignment assignment = job.getAssignment(partition);
      if (assignment.primary() != null
          && assignment.standby() != null
          && assignment.primary().rack().equals(environment.identity().rack())) {
        takeoverCounts.merge(assignment.standby(), 1, Integer::sum);
        fetchedLogPartitions
            .computeIfAbsent(assignment.standby(), _ -> new BitSet())
            .set(job.getPlan().layout().getLogPartition(partition));
      }
    }
    reportedUtilizations.keySet().retainAll(takeoverCounts.keySet());
  }

  private void addDelaySample(long delayMillis) {
    delaySamples.addLast(delayMillis);
    if (delaySamples.size() > DELAY_SAMPLE_COUNT) {
      delaySamples.removeFirst();
    }
    measuredDelayMillis =
        delaySamples.stream().sorted().toList().get((delaySamples.size() - 1) / 2);
  }
}
