package dev.ridethrough.migration;

import dev.ridethrough.broker.store.BlockClient;
import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockSet;
import dev.ridethrough.core.block.CommitNotice;
import dev.ridethrough.core.block.FragmentAssembler;
import dev.ridethrough.core.block.InputRecord;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.Manifest;
import dev.ridethrough.core.block.NewerPlanException;
import dev.ridethrough.core.block.RecordFragment;
import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.follower.SnapshotAssembler.Snapshot;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.ledger.LedgerReplica;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.migration.SourceLog.Range;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Detects that Kafka has lost or replaced entries of a job's ledger. Gateways trust their log, so
 * such a ledger would give exact results without acknowledged rows.
 *
 * <p>The evidence is what gateways derived from the ledger as they read it: its snapshots, the
 * notices and manifests in the input, and the closed time in the control topic.
 */
final class LedgerCheck {
  /**
   * The offset that the block stores report for each append. A ledger ignores commits before its
   * trim offset.
   */
  private static final long MAX_INPUT_OFFSET = BlockClient.APPEND_OFFSET;

  private final JobState job;
  private LedgerReplica replica;
  private @Nullable Snapshot oldestSnapshot;
  private @Nullable Snapshot newestSnapshot;

  private LedgerCheck(JobState job) {
    this.job = job;
    replica = new LedgerReplica(job.getSubmittedPlan());
  }

  /** Returns the state at the end of {@code ledger}, or throws {@link ConfigurationException}. */
  static LedgerState checkLedger(SourceLog source, JobState job, Range ledger, List<Range> inputs) {
    LedgerCheck check = new LedgerCheck(job);
    try {
      check.replayLedger(source, ledger);
      check.checkClose(job.getClosedTimeMillis());
      List<BlockSet> committedBlocks = listCommittedBlocks(check.replica);
      inputs.forEach(
          input -> check.checkInput(source, input, committedBlocks.get(input.partition().index())));
    } catch (NewerPlanException _) {
      throw createRefusal(job, "Kafka has lost an update from its ledger");
    } catch (FormatException cause) {
      throw createRefusal(job, "a record is invalid: " + cause.getMessage());
    }
    return check.replica.getState();
  }

  static ConfigurationException createRefusal(JobState job, String cause) {
    return new ConfigurationException(
        ("job=%s cannot be imported, because %s; start the earlier release, export the job's"
                + " results, cancel the job, and repeat the import")
            .formatted(job.getPlan().name(), cause));
  }

  /** Starts where a gateway does, and compares the state with the newest snapshot on the way. */
  private void replayLedger(SourceLog source, Range ledger) {
    SnapshotScan.scanSnapshots(
        source,
        ledger,
        LedgerCheck::decodeFragment,
        snapshot -> {
          oldestSnapshot = Objects.requireNonNullElse(oldestSnapshot, snapshot);
          newestSnapshot = snapshot;
        });
    long startOffset = 0;
    if (ledger.startOffset() > 0 && oldestSnapshot != null) {
      startOffset = oldestSnapshot.baseOffset();
      replica = LedgerReplica.decodeSnapshot(job.getSubmittedPlan(), oldestSnapshot.bytes());
    }
    source.readRecords(
        ledger.withStartOffset(startOffset), records -> records.forEach(this::applyRecord));
  }

  private void applyRecord(LogRecord record) {
    if (newestSnapshot != null && record.offset() == newestSnapshot.baseOffset()) {
      LedgerReplica expected =
          LedgerReplica.decodeSnapshot(job.getSubmittedPlan(), newestSnapshot.bytes());
      if (!listCommittedBlocks(expected).equals(listCommittedBlocks(replica))) {
        throw createRefusal(
            job, "the entries of its ledger contradict the snapshot at offset=" + record.offset());
      }
    }
    if (LedgerCodec.decodeRecord(record.value()) instanceof LedgerRecord.Entry entry) {
      replica.applyEntry(entry, record.timestampMillis());
    }
  }

  private void checkInput(SourceLog source, Range input, BlockSet committedBlocks) {
    if (input.endOffset() > MAX_INPUT_OFFSET) {
      throw createRefusal(
          job,
          "%s has end_offset=%d, which exceeds %d"
              .formatted(input.formatName(), input.endOffset(), MAX_INPUT_OFFSET));
    }
    InputRecordCodec codec = new InputRecordCodec(replica.getState().getPlan());
    FragmentAssembler fragments = new FragmentAssembler();
    source.readRecords(
        input,
        records ->
            records.stream()
                .map(LogRecord::value)
                .filter(value -> InputRecordCodec.isDerived(value, 0, value.length))
                .map(
                    value ->
                        codec.decodeRecord(value) instanceof RecordFragment fragment
                            ? fragments.addFragment(fragment)
                            : value)
                .filter(Objects::nonNull)
                .forEach(value -> checkInputRecord(codec.decodeRecord(value), committedBlocks)));
  }

  private void checkInputRecord(InputRecord record, BlockSet committedBlocks) {
    switch (record) {
      case CommitNotice notice -> checkBlocks(notice.blocks(), committedBlocks);
      case RevisionManifest manifest -> checkBlocks(manifest.blocks(), committedBlocks);
      case Manifest manifest -> {
        checkBlocks(manifest.blocks(), committedBlocks);
        checkClose(manifest.getEndMillis());
      }
      case Block _, RecordFragment _ -> {}
    }
  }

  private void checkBlocks(BlockSet listedBlocks, BlockSet committedBlocks) {
    listedBlocks.removeSeriesBefore(replica.getState().getManifests().getReleasedMillis());
    TimeRanges panes = listedBlocks.findPanesMissingFrom(committedBlocks);
    if (panes.hasAny()) {
      throw createRefusal(
          job,
          "Kafka has lost the commit of records near %s from its ledger"
              .formatted(Instant.ofEpochMilli(panes.ranges().getFirst().startMillis())));
    }
  }

  private void checkClose(long closedMillis) {
    if (closedMillis > replica.getState().getClosedMillis()) {
      throw createRefusal(
          job,
          "Kafka has lost the close at %s from its ledger"
              .formatted(Instant.ofEpochMilli(closedMillis)));
    }
  }

  /** Returns the unreleased blocks of each input partition. */
  private static List<BlockSet> listCommittedBlocks(LedgerReplica ledger) {
    return ledger.getState().getManifests().createManifests(0, new Seal(Long.MAX_VALUE, 0)).stream()
        .map(Manifest::blocks)
        .toList();
  }

  private static @Nullable SnapshotFragment decodeFragment(byte[] value) {
    return LedgerCodec.decodeRecord(value) instanceof LedgerRecord.Snapshot snapshot
        ? snapshot.fragment()
        : null;
  }
}
