package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.block.Series;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.LateArrival;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.deduplication.BatchResponseCache;
import dev.ridethrough.gateway.deduplication.BatchTable;
import dev.ridethrough.gateway.deduplication.FirstCommitTable;
import dev.ridethrough.gateway.deduplication.LoadTable;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.AnnounceSequence;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerCommand.CountRejections;
import dev.ridethrough.gateway.entry.LedgerCommand.DeleteProducer;
import dev.ridethrough.gateway.entry.LedgerCommand.ForceClose;
import dev.ridethrough.gateway.entry.LedgerCommand.RemoveWriter;
import dev.ridethrough.gateway.entry.LedgerCommand.RenewProducer;
import dev.ridethrough.gateway.entry.LedgerCommand.ReportRefusal;
import dev.ridethrough.gateway.entry.LedgerCommand.SetEndpointError;
import dev.ridethrough.gateway.entry.LedgerCommand.UpdateSource;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.entry.SourceReport;
import dev.ridethrough.gateway.watermark.JobWatermark;
import dev.ridethrough.gateway.watermark.ProducerState;
import dev.ridethrough.gateway.watermark.ProducerTable;
import dev.ridethrough.gateway.watermark.WriterTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state machine of a job's ledger, which every gateway computes.
 *
 * <p>A pane is open, then closing, then closed. It is <em>closing</em> once the watermark has
 * passed it: gateways admit no more rows for it, but still commit those in flight. It is
 * <em>closed</em> once they have, or have timed out: later commits do not acknowledge its rows, and
 * it may be sealed. Both times are window ends, so a row is late exactly if it is earlier. With
 * allowed lateness, a {@link LateInputTable} accepts some of those rows.
 *
 * <p>Stored entries are applied again after an upgrade. So a changed rule needs a new {@link
 * LedgerCodec#VERSION}, and must apply only from the first entry of that version on.
 */
public final class LedgerState {
  /** After a longer interval without entries, producers need time to find a gateway again. */
  private static final long OUTAGE_MILLIS = 5_000;

  private final PlanState planState;
  private final LedgerTime time = new LedgerTime();
  private final BatchResponseCache archive = new BatchResponseCache();
  private final FirstCommitTable firstCommits = new FirstCommitTable(time);
  private final WriterTable writers = new WriterTable(time);
  private final RejectionTable rejections = new RejectionTable(time);
  private final RejectionCommitTable listings = new RejectionCommitTable();
  private final LoadTable loads = new LoadTable(time);
  private final ProducerTable producers;
  private final JobWatermark watermark;
  private final ManifestTable manifests;
  private final @Nullable LateInputTable lateInput;
  private BatchTable batches = new BatchTable();
  private int formatVersion = 1;
  private boolean needsInputUpgrade;
  private ClosedInput closedInput = ClosedInput.INITIAL;
  private long closingMillis;

  /** The time of the first commit in {@code batches} without a claim. Snapshots omit both. */
  private long unclaimedFromMillis = Long.MAX_VALUE;

  private final @Nullable String[] endpointErrors = new String[EndpointRole.values().length];

  LedgerState(JobPlan plan) {
    planState = new PlanState(plan);
    producers = new ProducerTable(plan.source(), time);
    watermark = new JobWatermark(planState::getPlan, time, producers);
    manifests = new ManifestTable(plan.layout().logPartitionCount());
    LatenessPlan lateness = plan.source().lateness();
    lateInput = lateness == null ? null : new LateInputTable(lateness, planState, watermark);
  }

  static LedgerState decodeState(JobPlan plan, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readVersion("ledger snapshot", LedgerCodec.VERSION);
    LedgerState state = new LedgerState(plan);
    state.time.readFrom(reader);
    state.writers.readFrom(reader);
    if (version >= 2) {
      state.rejections.readFrom(reader);
    }
    if (version >= 3) {
      state.firstCommits.readFrom(reader);
      state.loads.readFrom(reader);
    }
    state.producers.readFrom(reader, version);
    state.watermark.readFrom(reader, version);
    state.closedInput = ClosedInput.readFrom(reader, version);
    state.formatVersion = version == 1 ? 1 : reader.readByte();
    state.needsInputUpgrade = version == 1 || reader.readBoolean();
    if (version > 1) {
      state.manifests.readFrom(reader);
    }
    if (state.lateInput != null) {
      state.lateInput.readFrom(reader);
    }
    Arrays.setAll(state.endpointErrors, _ -> reader.readOptional(reader::readString));
    state.closingMillis = reader.readVarLong();
    if (reader.getRemainingBytes() > 0) {
      state.planState.readFrom(reader);
    }
    if (version >= 4) {
      state.archive.readFrom(reader, version, state.closedInput.populatedTimes());
    }
    if (version >= 5) {
      state.listings.readFrom(reader);
    }
    state.producers.updateHolder(state.closingMillis);
    return state;
  }

  byte[] encodeState() {
    ByteWriter writer = new ByteWriter().writeByte(LedgerCodec.VERSION);
    time.writeTo(writer);
    writers.writeTo(writer);
    rejections.writeTo(writer);
    firstCommits.writeTo(writer);
    loads.writeTo(writer);
    producers.writeTo(writer);
    watermark.writeTo(writer);
    closedInput.writeTo(writer);
    manifests.writeTo(writer.writeByte(formatVersion).writeBoolean(needsInputUpgrade));
    if (lateInput != null) {
      lateInput.writeTo(writer);
    }
    for (String error : endpointErrors) {
      writer.writeOptional(error, writer::writeString);
    }
    planState.writeTo(writer.writeVarLong(closingMillis));
    archive.writeTo(writer);
    listings.writeTo(writer);
    return writer.toByteArray();
  }

  /** Takes what snapshots omit from {@code previous}, the state at the same ledger offset. */
  void adoptBatches(LedgerState previous) {
    batches = previous.batches;
    unclaimedFromMillis = previous.unclaimedFromMillis;
  }

  /**
   * Applies the entry's commands, then closes what may close. Returns false for a duplicate, and
   * for an entry that follows one of a newer format, which its writer cannot have read back.
   */
  boolean applyEntry(LedgerRecord.Entry entry, long appendTimeMillis) {
    if (entry.version() < formatVersion || writers.isDuplicate(entry)) {
      return false;
    }
    formatVersion = entry.version();
    watermark.getSource().setEntryVersion(formatVersion);
    needsInputUpgrade |= formatVersion == 1;

    if (time.advanceTime(appendTimeMillis) > OUTAGE_MILLIS) {
      producers.restartTimeouts();
    }
    // Two clocks must agree, so neither one gateway nor one broker closes a window early.
    long clockMillis = Math.min(appendTimeMillis, entry.writerClockMillis());
    time.advanceNeverFutureTime(clockMillis);
    LatePosition previousPosition = getPosition();
    entry.commands().forEach(command -> applyCommand(command, clockMillis));
    batches.removeExpired(time.getActiveMillis(), getFinalMillis());
    rejections.removeExpired();
    firstCommits.removeExpired();
    if (formatVersion >= 3) {
      watermark.confirmJumps();
    }
    producers.checkTimeouts(
        formatVersion,
        formatVersion >= 4 && watermark.precedesFirstResult(closedInput.populatedTimes()));
    producers.updateHolder(closingMillis);
    watermark.updateMode(clockMillis);
    closingMillis = computeClosingMillis(clockMillis);

    if (lateInput != null) {
      lateInput.advancePosition(closingMillis, clockMillis, appendTimeMillis, formatVersion);
    }
    LatePosition drainedPosition = writers.applyEntry(entry, previousPosition, getPosition());
    if (formatVersion >= 3 && writers.hasNewSilentWriter()) {
      producers.restartTimeouts();
    }
    long closableMillis = getPlan().getLastWindowEnd(drainedPosition.timeMillis());

    if (closableMillis > getClosedMillis()) {
      manifests.addClose(getClosedMillis(), closableMillis);
      closedInput = closedInput.addClose(new Seal(closableMillis, appendTimeMillis));
    }
    if (lateInput != null) {
      lateInput.sealPositions(drainedPosition, getClosedMillis());
    }
    return true;
  }

  /** Returns the closing time that an empty entry would set at {@code clockMillis}. */
  public long computeClosingMillis(long clockMillis) {
    return Math.max(
        closingMillis, getPlan().getLastWindowEnd(watermark.computeWatermark(clockMillis)));
  }

  /** Returns whether a timeout is running, so that the active time must keep advancing. */
  public boolean hasRunningTimeout() {
    return producers.getActiveCount() > 0
        || watermark.isAwaitingCorroboration()
        || getPlan().source().kafka() != null;
  }

  /** Returns whether a timeout of about a second is running, which needs more frequent entries. */
  public boolean hasShortTimeout() {
    return producers.hasUndecidedRunStart() || watermark.isAwaitingConfirmation();
  }

  public boolean isLiveModeDue(long clockMillis) {
    return watermark.isLiveModeDue(clockMillis);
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
    return lateInput == null ? closingMillis : lateInput.getAdmittedFromMillis();
  }

  /** Returns the window end before which no later commit acknowledges a row. */
  public long getFinalMillis() {
    return lateInput == null ? getClosedMillis() : lateInput.getFinalMillis();
  }

  public ClosedInput getClosedInput() {
    return closedInput;
  }

  public @Nullable String findEndpointError(EndpointRole role) {
    return endpointErrors[role.ordinal()];
  }

  public ManifestTable getManifests() {
    return manifests;
  }

  /** Returns whether the input has blocks of format version 1 that no manifest lists yet. */
  public boolean needsInputUpgrade() {
    return needsInputUpgrade;
  }

  public LedgerTime getTime() {
    return time;
  }

  public BatchTable getBatches() {
    return batches;
  }

  public @Nullable BatchResponse findAnswer(long batchId) {
    BatchResponse answer = batches.findAnswer(batchId);
    return answer != null ? answer : archive.findAnswer(batchId);
  }

  public FirstCommitTable getFirstCommits() {
    return firstCommits;
  }

  public long getUnclaimedFromMillis() {
    return unclaimedFromMillis;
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

  public ProducerTable getProducers() {
    return producers;
  }

  public JobWatermark getWatermark() {
    return watermark;
  }

  /** Returns the final time until which a repeat of rows in {@code panes} would be stored again. */
  long computeDeduplicationEnd(TimeRanges panes) {
    return lateInput == null || !panes.hasAny() ? 0 : panes.ranges().getLast().endMillis();
  }

  private void applyCommand(LedgerCommand command, long clockMillis) {
    switch (command) {
      case Commit commit -> applyCommit(commit);
      case LedgerCommand.UpdatePlan update -> planState.applyUpdate(update, this, clockMillis);
      case LedgerCommand.ReportOffsets report ->
          manifests.setReachedOffsets(report, getClosedMillis());
      case LedgerCommand.ResetOffsets reset -> manifests.resetOffsets(reset);
      case LedgerCommand.ReleasePanes(long timeMillis) -> {
        manifests.releasePanes(Math.min(timeMillis, getFinalMillis()));
        if (lateInput != null) {
          lateInput.releaseArrivals(manifests.getReleasedMillis());
        }
      }
      case LedgerCommand.AdoptBlocks(BlockRanges blocks) -> {
        if (needsInputUpgrade) {
          needsInputUpgrade = false;
          manifests.addBlocks(blocks);
        }
      }
      case LedgerCommand.ConfirmClock() -> {}
      case LedgerCommand.VerifyHistory history -> verifyHistory(history);
      case RenewProducer(String id) -> {
        ProducerState producer = producers.registerProducer(id, closingMillis);
        if (producer != null) {
          producer.restartTimeout(time.getActiveMillis());
        }
      }
      case LedgerCommand.RenewAllProducers() -> producers.restartTimeouts();
      case LedgerCommand.ExpireProducers(long activeMillis) -> producers.allowExpiry(activeMillis);
      case AnnounceSequence(String id, long sequence) -> {
        ProducerState producer = producers.registerProducer(id, closingMillis);
        if (producer != null) {
          producer.getRun().announceSequence(sequence);
        }
      }
      case CountRejections count -> rejections.addBatch(count.batchId(), count.rejections());
      case ReportRefusal(String message) -> rejections.recordRefusal(message);
      case DeleteProducer(String id) -> producers.deleteProducer(id);
      case ForceClose(long timeMillis) -> {
        long forcedMillis = Math.clamp(timeMillis, 0, Math.max(0, clockMillis));
        watermark.forceWatermark(forcedMillis);
        closingMillis = Math.max(closingMillis, getPlan().getLastWindowEnd(forcedMillis));
      }
      case RemoveWriter(long writerId) -> {
        // The producers that were using the gateway need time to find another.
        if (writers.stopAdmitting(writerId)) {
          producers.restartTimeouts();
        }
      }
      case SetEndpointError error -> endpointErrors[error.role().ordinal()] = error.message();
      case UpdateSource(Format1SourceOffset committedOffset) ->
          watermark.getSource().applyFormat1(committedOffset);
      case LedgerCommand.OpenSource(String topicId, List<Long> offsets) ->
          watermark.getSource().openTopic(topicId, offsets);
      case LedgerCommand.CommitSource source -> applySourceCommit(source);
      case LedgerCommand.ReportSource(String topicId, List<SourceReport> reports) ->
          watermark.getSource().applyReports(topicId, reports, time.getActiveMillis());
    }
  }

  /** A commit that lost the race with a close, trim or update has no effect, except in format 1. */
  private boolean isIgnored(Commit commit) {
    return planState.isOutdated(commit)
        || (formatVersion > 1
            && (commit.missesClose(getClosedMillis(), getSealedPosition())
                || manifests.isTrimmed(commit.blocks())));
  }

  private void applySourceCommit(LedgerCommand.CommitSource source) {
    if (watermark.getSource().canAdvance(source.advance()) && !isIgnored(source.commit())) {
      applyCommit(source.commit());
      watermark.getSource().applyAdvance(source.advance());
      if (source.rejections() != null) {
        rejections.addBatch(source.commit().batchId(), source.rejections().counts());
        listings.addCommit(source.rejections().label(), time.getActiveMillis());
      }
    }
  }

  private void applyCommit(Commit commit) {
    if (isIgnored(commit)) {

      return;
    }
    if (firstCommits.isSuperseded(commit)) {
      if (firstCommits.isRepeat(commit)) {
        applyProducerHeaders(commit);
      }
      return;
    }
    if (formatVersion < 3) {
      planState.addCommit(commit);
    }
    manifests.addBlocks(commit.blocks());
    if (lateInput != null && commit.lateArrival() != null) {
      lateInput.addArrival(commit.lateArrival(), time.getAppendTimeMillis());
    }
    if (commit.batchId() != null) {
      AcceptedRange range = commit.computeAcceptedRange(getClosedMillis());
      BatchResponse attempt =
          new BatchResponse(range, commit.claim() == null ? null : commit.claim().validity());
      archive.addCommit(commit, attempt, firstCommits.isRepeat(commit), getFinalMillis());
      batches.addAttempt(
          commit.batchId(),
          attempt,
          time.getActiveMillis(),
          computeDeduplicationEnd(commit.storedPanes()));
      if (commit.claim() == null) {
        unclaimedFromMillis = Math.min(unclaimedFromMillis, time.getAppendTimeMillis());
      }
    }
    closedInput = closedInput.addPanes(commit);
    if (commit.summary() != null && formatVersion >= 3 && getPlan().source().kafka() == null) {
      TimeRanges newPanes = firstCommits.isRepeat(commit) ? TimeRanges.EMPTY : commit.storedPanes();
      watermark.addBatch(commit.summary(), newPanes, commit.producer());
    } else if (commit.summary() != null) {
      watermark.addSummary(commit.summary(), commit.producer());
    }
    applyProducerHeaders(commit);
    firstCommits.addCommit(commit);
    if (formatVersion >= 3) {
      loads.addCommit(commit);
    }
  }

  private void applyProducerHeaders(Commit commit) {
    ProducerHeaders headers = commit.producer();
    if (headers != null) {
      ProducerState producer = producers.registerProducer(headers.id(), closingMillis);
      if (producer != null) {
        producer.applyCommit(headers, commit, getPlan().source(), time, watermark, formatVersion);
      }
    }
  }

  /** Repeats a lost close, and keeps the panes of lost commits from ever being complete. */
  private void verifyHistory(LedgerCommand.VerifyHistory history) {
    history
        .blocks()
        .rangesBySeries()
        .forEach(
            (series, ranges) -> {
              if (!manifests.containsBlocks(series, ranges)) {
                markCommitLost(series, ranges.firstKey());
              }
            });
    if (history.closedMillis() > closingMillis) {
      watermark.forceWatermark(history.closedMillis());
      closingMillis = Math.max(closingMillis, getPlan().getLastWindowEnd(history.closedMillis()));
    }
  }

  /**
   * Lists a block that no writer has. The commit's own blocks must not count, as the ledger would
   * not recognize a repeat of their batch.
   */
  private void markCommitLost(Series series, int logPartition) {
    Series missing = series.withWriterId(0);
    if (lateInput != null && series.isLate()) {
      // Its rows may belong to any window that is not final.
      missing = Series.createLate(getPosition(), 0);
      lateInput.addArrival(
          new LateArrival(getPosition(), TimeRanges.of(getFinalMillis(), closingMillis)),
          time.getAppendTimeMillis());
    }
    BlockRanges blocks = new BlockRanges();
    blocks.addBlock(missing, logPartition, 0, manifests.getReachedOffset(logPartition));
    manifests.addBlocks(blocks);
    closedInput =
        closedInput.addPopulatedTimes(
            getPlan()
                .createPaneLayout()
                .alignRanges(TimeRanges.of(missing.startMillis(), missing.endMillis())));
  }
}
