package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.gateway.deduplication.SupersededPlans;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The job's plan in the ledger. The ledger orders updates among each other and among commits, so it
 * can start each update after every row that an earlier version has stored.
 */
public final class PlanState {
  /** In a live job, the batches in flight during an update normally end within this margin. */
  private static final long LIVE_MARGIN_MILLIS = 1_000;

  private final SupersededPlans supersededPlans = new SupersededPlans();
  private JobPlan plan;
  private ControlRecord.@Nullable JobUpdated latestUpdate;

  /** No update takes effect before this event time, or before the end of a pane with rows. */
  private long rowsEndMillis;

  private boolean mayNeedRepair;

  PlanState(JobPlan submittedPlan) {
    plan = submittedPlan;
  }

  void readFrom(ByteReader reader) {
    rowsEndMillis = reader.readVarLong();
    latestUpdate =
        reader.readOptional(
            () -> (ControlRecord.JobUpdated) ControlRecord.decodeRecord(reader.readBytes()));
    plan = latestUpdate == null ? plan : latestUpdate.plan();
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarLong(rowsEndMillis)
        .writeOptional(latestUpdate, update -> writer.writeBytes(update.encodeRecord()));
  }

  /**
   * Returns whether an entry of version 6 follows or has the last update; see {@link PlanRepair}.
   */
  boolean mayNeedRepair() {
    return mayNeedRepair;
  }

  void setMayNeedRepair(boolean mayBeNeeded) {
    mayNeedRepair = mayBeNeeded;
  }

  JobPlan getPlan() {
    return plan;
  }

  SupersededPlans getSupersededPlans() {
    return supersededPlans;
  }

  /** Returns a plan that parses a body like the plan with {@code version}. */
  public JobPlan selectParserPlan(int version) {
    return supersededPlans.selectPlan(version, plan);
  }

  /** Returns the record that publishes the current version, or null for the submitted one. */
  public ControlRecord.@Nullable JobUpdated findLatestUpdate() {
    return latestUpdate;
  }

  /**
   * Returns whether an update has kept a command of the latest entry from having an effect: a
   * commit with a row to which the update applies, or another update of the same version.
   */
  boolean isOutdated(LedgerCommand command) {
    return switch (Objects.requireNonNullElse(command.findCommit(), command)) {
      case LedgerCommand.Commit commit ->
          plan.history().hasNewerEpoch(commit.planVersion(), commit.rowsEndMillis() - 1)
              // Late rows have the layout of the pane in which they arrive.
              || (plan.layout().version() > 0
                  && plan.history()
                      .hasNewerEpoch(commit.planVersion(), commit.getPanesEndMillis() - 1));
      case LedgerCommand.UpdatePlan(_, JobUpdate update, _) ->
          latestUpdate == null
              || !latestUpdate.sourceText().equals(update.sourceText())
              || !update.discardedQueryIndexes().stream().allMatch(plan::isDiscarded);
      default -> false;
    };
  }

  void advanceRowsEnd(long timeMillis) {
    rowsEndMillis = Math.max(rowsEndMillis, timeMillis);
  }

  /** Of several updates of one version, only the first applies. */
  void applyUpdate(LedgerCommand.UpdatePlan command, LedgerState ledger, long clockMillis) {
    JobUpdate update = command.update();
    long boundaryMillis =
        Math.max(computeBoundaryMillis(ledger, clockMillis), command.limit().minBoundaryMillis());
    if (update.plan().getVersion() != plan.getVersion()
        || (boundaryMillis > command.limit().acceptedBoundaryMillis()
            && computeLongestGapMillis(ledger) > command.limit().maxGapMillis())) {
      return;
    }
    JobUpdate.Position position =
        new JobUpdate.Position(
            boundaryMillis,
            ledger.getClosingMillis(),
            ledger.getManifests().getReleasedMillis(),
            ledger.getTime().getAppendTimeMillis());
    rowsEndMillis = position.boundaryMillis();
    mayNeedRepair = false;
    JobPlan previous = plan;
    plan = update.createPlan(previous, position);
    supersededPlans.addUpdate(previous, plan, rowsEndMillis, ledger.getTime().getActiveMillis());
    latestUpdate = new ControlRecord.JobUpdated(command.jobId(), update.sourceText(), plan);
    if (!Objects.equals(previous.resultSink(), plan.resultSink())) {
      ledger.setEndpointError(EndpointRole.SINK, null);
    }
    ledger.handlePlanChange();
  }

  /** Returns the pane boundary from which an update at {@code clockMillis} would apply. */
  public long computeBoundaryMillis(LedgerState ledger, long clockMillis) {
    long reachedMillis = Math.max(ledger.getPosition().timeMillis(), rowsEndMillis);
    for (TimeRange panes : ledger.getClosedInput().populatedTimes().ranges()) {
      reachedMillis = Math.max(reachedMillis, panes.endMillis());
    }
    if (ledger.getWatermark().isLive()) {
      reachedMillis = Math.max(reachedMillis, clockMillis + LIVE_MARGIN_MILLIS);
    }
    return reachedMillis == 0 ? 0 : plan.createUnsplitPaneLayout().getPaneEnd(reachedMillis - 1);
  }

  /** Returns the longest open interval between two panes with rows; 0 in a live job. */
  private static long computeLongestGapMillis(LedgerState ledger) {
    if (ledger.getWatermark().isLive()) {
      return 0;
    }
    long gapMillis = 0;
    long previousEndMillis = 0;
    for (TimeRange panes : ledger.getClosedInput().populatedTimes().ranges()) {
      if (previousEndMillis > 0) {
        gapMillis = Math.max(gapMillis, panes.startMillis() - previousEndMillis);
      }
      previousEndMillis = Math.max(ledger.getClosingMillis(), panes.endMillis());
    }
    return gapMillis;
  }
}
