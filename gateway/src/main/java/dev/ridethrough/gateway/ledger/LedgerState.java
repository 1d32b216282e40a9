package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.deduplication.FirstCommitTable;
import dev.ridethrough.gateway.deduplication.LoadTable;
import dev.ridethrough.gateway.deduplication.ResponseTable;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.source.SourceState;
import dev.ridethrough.gateway.watermark.LoggedWatermark;
import dev.ridethrough.gateway.watermark.WriterTable;
import org.jspecify.annotations.Nullable;

/**
 * The state of a job's ledger after a prefix of its entries, which every gateway computes. {@link
 * EntryApplier} has the transitions, and {@link LedgerSnapshotCodec} the stored form.
 *
 * <p>A pane is open, then closing, then closed. It is <em>closing</em> once the watermark has
 * passed it: gateways admit no more rows for it, but still commit those in flight. It is
 * <em>closed</em> once they have, or have timed out: later commits do not acknowledge its rows, and
 * it may be sealed. A row is late exactly if it is earlier than the last window end up to that
 * time. With allowed lateness, a {@link LateInputTable} accepts some of those rows.
 */
public final class LedgerState {
  private final LedgerTime time = new LedgerTime();
  private final FirstCommitTable firstCommits = new FirstCommitTable(time);
  private final ResponseTable responses = new ResponseTable(time);
  private final WriterTable writers = new WriterTable(time);
  private final RejectionTable rejections = new RejectionTable(time, responses);
  private final RejectionCommitTable listings = new RejectionCommitTable();
  private final LoadTable loads = new LoadTable(time);
  private final @Nullable String[] endpointErrors = new String[EndpointRole.values().length];
  private final PlanState planState;
  private final LoggedWatermark watermark;
  private final SourceState source;
  private final ManifestTable manifests;
  private final TableVersions tables;
  private final TableTopics tableTopics;
  private @Nullable LateInputTable lateInput;
  private ClosedInput closedInput = ClosedInput.INITIAL;
  private long closingMillis;
  private boolean needsInputUpgrade;

  LedgerState(JobPlan plan) {
    planState = new PlanState(plan);
    watermark = new LoggedWatermark(plan.source().watermarkDelayMillis());
    source = new SourceState(plan.source().watermarkDelayMillis());
    manifests = new ManifestTable(plan.layout().logPartitionCount());
    tables = new TableVersions(plan.layout());
    tableTopics = new TableTopics(plan);
    lateInput = plan.source().allowsLateness() ? new LateInputTable(planState, watermark) : null;
  }

  /** Must follow each change of the plan, which may be the first version with lateness. */
  void handlePlanChange() {
    manifests.addLogPartitions(getPlan().layout().logPartitionCount());
    watermark.setDelayMillis(getPlan().source().watermarkDelayMillis());
    source.setDelayMillis(getPlan().source().watermarkDelayMillis());
    if (lateInput == null && getPlan().source().allowsLateness()) {
      lateInput = new LateInputTable(planState, watermark);
      lateInput.startAfterClose(closingMillis, getClosedMillis());
    }
  }

  /** Returns the version in force, which the control topic may not have yet. */
  public JobPlan getPlan() {
    return planState.getPlan();
  }

  public PlanState getPlanState() {
    return planState;
  }

  public long getClosingMillis() {
    return closingMillis;
  }

  void advanceClosingTime(long timeMillis) {
    closingMillis = Math.max(closingMillis, timeMillis);
  }

  public long getClosedMillis() {
    return closedInput.closedTimeMillis();
  }

  /** Returns null for a job without allowed lateness. */
  public @Nullable LateInputTable findLateInput() {
    return lateInput;
  }

  /** Returns the position of new late rows, or the closing time without allowed lateness. */
  public LatePosition getPosition() {
    return lateInput == null ? LatePosition.fromTime(closingMillis) : lateInput.getPosition();
  }

  public LatePosition getSealedPosition() {
    return lateInput == null
        ? LatePosition.fromTime(getClosedMillis())
        : lateInput.getSealedPosition();
  }

  /** Returns the window end before which gateways admit no row. */
  public long getAdmittedFromMillis() {
    return lateInput == null
        ? getPlan().findLateLimitMillis(closingMillis)
        : lateInput.getAdmittedFromMillis();
  }

  /** Returns the window end before which no later commit acknowledges a row. */
  public long getFinalMillis() {
    return lateInput == null
        ? getPlan().findLateLimitMillis(getClosedMillis())
        : lateInput.getFinalMillis();
  }

  public ClosedInput getClosedInput() {
    return closedInput;
  }

  void setClosedInput(ClosedInput input) {
    closedInput = input;
  }

  public @Nullable String findEndpointError(EndpointRole role) {
    return endpointErrors[role.ordinal()];
  }

  void setEndpointError(EndpointRole role, @Nullable String message) {
    endpointErrors[role.ordinal()] = message;
  }

  public TableVersions getTables() {
    return tables;
  }

  public TableTopics getTableTopics() {
    return tableTopics;
  }

  public ManifestTable getManifests() {
    return manifests;
  }

  /** Returns whether the input has blocks of format version 1 that no manifest lists yet. */
  public boolean needsInputUpgrade() {
    return needsInputUpgrade;
  }

  void setNeedsInputUpgrade(boolean isNeeded) {
    needsInputUpgrade = isNeeded;
  }

  public LedgerTime getTime() {
    return time;
  }

  public FirstCommitTable getFirstCommits() {
    return firstCommits;
  }

  public ResponseTable getResponses() {
    return responses;
  }

  public RejectionTable getRejections() {
    return rejections;
  }

  public RejectionCommitTable getListings() {
    return listings;
  }

  public LoadTable getLoads() {
    return loads;
  }

  public WriterTable getWriters() {
    return writers;
  }

  public LoggedWatermark getWatermark() {
    return watermark;
  }

  public SourceState getSource() {
    return source;
  }
}
