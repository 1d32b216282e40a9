package dev.ridethrough.core.gateway.ingest;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.Log;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;

/**
 * Appends a seal to every input partition after a close, then tells the cluster with a {@code
 * JobClosed} record. The gateway whose entry caused the close seals at once. Any other gateway
 * seals if the {@code JobClosed} record does not follow in time.
 */
final class Sealer {
  private static final long MIN_SEAL_INTERVAL_MILLIS = 50;
  private static final long MIN_REPORT_INTERVAL_MILLIS = 500;
  private static final long TAKEOVER_TIMEOUT_MILLIS = 2 * MIN_REPORT_INTERVAL_MILLIS;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobState job;
  private final long takeoverTimeoutMillis;

  /** The closed time up to which this gateway is responsible for sealing. */
  private long ownedMillis;

  private long sealedMillis;
  private int unfinishedAppendCount;
  private boolean hasFailedAppend;
  private long nextSealTimeMillis = Long.MIN_VALUE;
  private boolean isReportInFlight;
  private long nextReportTimeMillis = Long.MIN_VALUE;
  private long watchedMillis;
  private long watchDeadlineMillis;

  Sealer(NodeEnvironment environment, ControlClient controlClient, JobState job) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.job = job;
    // The jitter keeps the gateways from taking over together.
    this.takeoverTimeoutMillis = TAKEOVER_TIMEOUT_MILLIS + environment.random().nextLong(300);
  }

  /** Returns a time up to which every input partition has a durable seal. */
  long getSealedMillis() {
    return Math.max(sealedMillis, job.getClosedTimeMillis());
  }

  void takeOwnership(long closedMillis) {
    ownedMillis = Math.max(ownedMillis, closedMillis);
  }

  void sealIfDue(LedgerState state) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (watchedMillis <= getSealedMillis()) {
      watchedMillis = state.getClosedMillis();
      watchDeadlineMillis = nowMillis + takeoverTimeoutMillis;
    } else if (nowMillis >= watchDeadlineMillis) {
      takeOwnership(watchedMillis);
    }
    if (ownedMillis > getSealedMillis()
        && unfinishedAppendCount == 0
        && nowMillis >= nextSealTimeMillis) {
      nextSealTimeMillis = nowMillis + MIN_SEAL_INTERVAL_MILLIS;
      appendSeals(state.getClosedInput().recentCloses().getLast());
    }
    if (sealedMillis > job.getClosedTimeMillis()
        && !isReportInFlight
        && nowMillis >= nextReportTimeMillis) {
      nextReportTimeMillis = nowMillis + MIN_REPORT_INTERVAL_MILLIS;
      isReportInFlight = true;
      controlClient.appendRecord(
          new ControlRecord.JobClosed(job.getId(), sealedMillis, state.getWatermark().isLive()),
          Callback.of(_ -> isReportInFlight = false, _ -> isReportInFlight = false));
    }
  }

  private void appendSeals(Seal seal) {
    byte[] bytes = InputRecordCodec.encodeSeal(seal);
    int partitionCount = job.getPlan().layout().logPartitionCount();
    unfinishedAppendCount = partitionCount;
    hasFailedAppend = false;
    Callback<Long> callback =
        Callback.of(_ -> finishAppend(seal, false), _ -> finishAppend(seal, true));
    for (int index = 0; index < partitionCount; index++) {
      LogPartition partition = Topics.getInput(job.getId(), index);
      environment
          .log()
          .appendRecord(partition, seal.timeMillis(), bytes, Log.AppendMode.IMMEDIATE, callback);
    }
  }

  private void finishAppend(Seal seal, boolean hasFailed) {
    hasFailedAppend |= hasFailed;
    if (--unfinishedAppendCount == 0 && !hasFailedAppend) {
      sealedMillis = Math.max(sealedMillis, seal.timeMillis());
    }
  }
}
