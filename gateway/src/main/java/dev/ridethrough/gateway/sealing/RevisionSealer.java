package dev.ridethrough.gateway.sealing;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.control.RevisionRound;
import dev.ridethrough.core.control.RevisionState;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.ledger.LateInputTable;
import dev.ridethrough.gateway.ledger.LedgerState;
import java.util.List;

/**
 * Reports the late records that the ledger has sealed to the control topic, which starts revision
 * rounds from them. While a round needs late blocks of an open pane, it appends their manifests.
 * The job's owner acts at once, and any other gateway if that has had no effect.
 */
public final class RevisionSealer {
  private static final long REPORT_INTERVAL_MILLIS = 250;
  private static final long TAKEOVER_DELAY_MILLIS = 1_500;
  private static final long REPEAT_INTERVAL_MILLIS = 4_000;

  /** Up to this many positions of a pane, every manifest lists them all. */
  private static final int MAX_REPEATED_POSITION_COUNT = 16;

  /** Bounds the size of a control record. */
  private static final int MAX_ARRIVAL_COUNT = 32;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final JobState job;
  private boolean isOwner;
  private boolean isReportInFlight;
  private long reportedAtMillis;
  private long nextReportMillis = Long.MIN_VALUE;
  private LatePosition manifestPosition = LatePosition.ZERO;
  private long nextManifestMillis;
  private LatePosition appendedPosition = LatePosition.ZERO;

  /** A round up to this position that is still running at {@code nextCheckMillis} is overdue. */
  private LatePosition checkedPosition = LatePosition.ZERO;

  private long nextCheckMillis = Long.MIN_VALUE;

  public RevisionSealer(NodeEnvironment environment, ControlClient controlClient, JobState job) {
    this.environment = environment;
    this.controlClient = controlClient;
    this.job = job;
    reportedAtMillis = environment.clock().getMonotonicMillis();
  }

  public void setOwner(boolean ownsJob) {
    isOwner = ownsJob;
  }

  public void sealIfDue(LedgerState state) {
    LateInputTable lateInput = state.findLateInput();
    // The control topic must know an added query before the late records of its windows.
    if (lateInput != null && job.getPlan().getVersion() >= state.getPlan().getVersion()) {
      long nowMillis = environment.clock().getMonotonicMillis();
      reportIfDue(lateInput, nowMillis);
      appendManifestsIfDue(state, nowMillis);
    }
  }

  private void reportIfDue(LateInputTable lateInput, long nowMillis) {
    RevisionState revisions = job.getRevisions();
    if (lateInput.getFinalMillis() <= revisions.getFinalMillis()
        && !revisions.getDuePosition().isBefore(lateInput.getDuePosition())) {
      reportedAtMillis = nowMillis;
      return;
    }
    if (isReportInFlight
        || nowMillis < nextReportMillis
        || nowMillis < reportedAtMillis + getDelayMillis()) {
      return;
    }
    isReportInFlight = true;
    nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
    List<LateArrival> arrivals =
        lateInput.listSealedArrivals(revisions.getPosition()).stream()
            .limit(MAX_ARRIVAL_COUNT)
            .toList();
    boolean isComplete = arrivals.size() < MAX_ARRIVAL_COUNT;
    controlClient.appendRecord(
        new ControlRecord.LateRecordsSealed(
            job.getId(),
            arrivals,
            isComplete ? lateInput.getDuePosition() : LatePosition.ZERO,
            isComplete ? lateInput.getFinalMillis() : 0),
        Callback.of(_ -> isReportInFlight = false, _ -> isReportInFlight = false));
  }

  private void appendManifestsIfDue(LedgerState state, long nowMillis) {
    LatePosition position = LatePosition.ZERO;
    for (RevisionRound round : job.getRevisions().listRounds()) {
      position = round.position();
    }
    if (position.getEndMillis() <= state.getClosedMillis()
        || state.getSealedPosition().isBefore(position)
        || job.getAssignment(0).primary() == null) {
      return;
    }
    if (!position.equals(manifestPosition)) {
      manifestPosition = position;
      nextManifestMillis = nowMillis + getDelayMillis();
    }
    if (nowMillis < nextManifestMillis) {
      return;
    }
    nextManifestMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
    long fromPosition = chooseFromPosition(state.getClosedMillis(), position, nowMillis);
    for (int index = 0; index < state.getManifests().getLogPartitionCount(); index++) {
      RevisionManifest manifest =
          state
              .getManifests()
              .createRevisionManifest(index, state.getClosedMillis(), fromPosition, position);
      FragmentAppender.appendRecord(
          environment.log(),
          Topics.getInput(job.getId(), index),
          position.getEndMillis() - 1,
          InputRecordCodec.encodeRevisionManifest(
              manifest.withTableVersion(
                  state.getTables().findRequiredVersion(manifest.blocks(), state.getPlan()))),
          Log.AppendMode.BATCHED,
          Callback.ignoreOutcome());
    }
  }

  /**
   * A manifest continues the previous one, or the log would grow with the square of a pane's
   * positions. It starts at the pane while a round is overdue, since a worker may have missed one.
   */
  private long chooseFromPosition(long paneStartMillis, LatePosition position, long nowMillis) {
    long fromPosition = Math.max(paneStartMillis, appendedPosition.timeMillis());
    if (nowMillis >= nextCheckMillis) {
      if (job.getRevisions().listRounds().stream()
          .anyMatch(round -> !checkedPosition.isBefore(round.position()))) {
        fromPosition = paneStartMillis;
      }
      checkedPosition = position;
      nextCheckMillis = nowMillis + REPEAT_INTERVAL_MILLIS;
    }
    boolean isRepeat = !appendedPosition.isBefore(position);
    appendedPosition = position;
    return isRepeat || position.timeMillis() - paneStartMillis <= MAX_REPEATED_POSITION_COUNT
        ? paneStartMillis
        : fromPosition;
  }

  private long getDelayMillis() {
    return isOwner ? 0 : TAKEOVER_DELAY_MILLIS;
  }
}
