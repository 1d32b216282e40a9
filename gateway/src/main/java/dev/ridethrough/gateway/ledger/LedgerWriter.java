package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.watermark.ProducerTable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one gateway's entries to a job's ledger, one at a time. An entry is appended again until
 * the gateway has applied it; the state machine ignores the copies.
 */
public final class LedgerWriter {
  private static final int MAX_COMMANDS_PER_ENTRY = 2_000;

  /** The rest of a log record is enough for the renewals and the entry's own fields. */
  private static final int MAX_SUBMISSION_BYTES_PER_ENTRY = Log.MAX_RECORD_BYTES / 4 * 3;

  private static final int MAX_RENEWALS_PER_ENTRY = MAX_COMMANDS_PER_ENTRY / 2;

  private static final long RETRY_DELAY_MILLIS = 100;

  /** An entry that is durable but not applied by then may have been trimmed unread. */
  private static final long APPLY_TIMEOUT_MILLIS = 5_000;

  /** An append takes about this long to reach the leader, which then reads its clock. */
  private static final long APPEND_LATENCY_MILLIS = 3;

  /** A submitted command. */
  public static final class Submission {
    private final LedgerCommand command;
    private boolean isApplied;
    private CommandOutcome outcome = CommandOutcome.IGNORED;
    private long closedMillis;
    private boolean isTrimmed;
    private boolean isOutdated;
    private boolean hasMissedClose;
    private boolean hasAdvancedSource;

    private Submission(LedgerCommand command) {
      this.command = command;
    }

    public boolean isApplied() {
      return isApplied;
    }

    public CommandOutcome getOutcome() {
      return outcome;
    }

    /** Returns whether the command is a commit that had no effect because of a trim. */
    public boolean isTrimmed() {
      return isTrimmed;
    }

    /** Returns whether the command had no effect because of an update. */
    public boolean isOutdated() {
      return isOutdated;
    }

    /** Returns whether the command is a commit of a Kafka source that has had its effect. */
    public boolean hasAdvancedSource() {
      return hasAdvancedSource;
    }

    /** Returns whether the command is a commit that had no effect because of a close. */
    public boolean hasMissedClose() {
      return hasMissedClose;
    }

    /** Returns the closed time at the point where the state machine applied the command. */
    public long getClosedMillis() {
      return closedMillis;
    }
  }

  private record SentEntry(
      long sequence, byte[] bytes, int renewalCount, List<Submission> submissions) {}

  private final NodeEnvironment environment;
  private final LogPartition partition;
  private final Set<Submission> queue = new LinkedHashSet<>();
  private final SequencedSet<ProducerKey> renewedProducers = new LinkedHashSet<>();
  private @Nullable SentEntry unappliedEntry;
  private long nextSequence = 1;
  private long appliedSequence;
  private long sendTimeMillis;
  private long retryTimeMillis;
  private boolean sentAdmitting;
  private boolean isUrgent;
  private LatePosition sentDrainedPosition = LatePosition.ZERO;

  /** The ledger leader's wall clock, less this gateway's monotonic clock. */
  private long clockOffsetMillis;

  public LedgerWriter(NodeEnvironment environment, UUID jobId) {
    this.environment = environment;
    this.partition = Topics.getLedger(jobId);
  }

  public long getWriterId() {
    return environment.identity().incarnation();
  }

  /** Returns the sequence of the next entry. Applying that entry is a read barrier. */
  public long getNextSequence() {
    return nextSequence;
  }

  public long getAppliedSequence() {
    return appliedSequence;
  }

  public long getSendTimeMillis() {
    return sendTimeMillis;
  }

  public boolean hasUnappliedEntry() {
    return unappliedEntry != null;
  }

  public boolean hasCommands() {
    return !queue.isEmpty() || renewedProducers.size() > MAX_RENEWALS_PER_ENTRY;
  }

  /** Returns whether a commit of stored rows is queued or in flight. */
  public boolean hasUnappliedRows() {
    List<Submission> sent = unappliedEntry == null ? List.of() : unappliedEntry.submissions;
    return Stream.concat(queue.stream(), sent.stream())
        .anyMatch(
            submission ->
                submission.command.findCommit() instanceof LedgerCommand.Commit commit
                    && commit.storedPanes().hasAny());
  }

  /** Shortens the next entry's wait for further commits. */
  public void markUrgent() {
    isUrgent = true;
  }

  public boolean isUrgent() {
    return isUrgent && !queue.isEmpty();
  }

  /** Returns whether a report of the Kafka source is queued, for which a close may be waiting. */
  public boolean hasSourceReport() {
    return queue.stream()
        .anyMatch(submission -> submission.command instanceof LedgerCommand.ReportSource);
  }

  public boolean hasRenewals() {
    return !renewedProducers.isEmpty();
  }

  /** Returns whether the latest entry, applied or not, stated that this gateway admits batches. */
  public boolean hasSentAdmitting() {
    return sentAdmitting;
  }

  /** Returns the drained position of the latest entry, applied or not. */
  public LatePosition getSentDrainedPosition() {
    return sentDrainedPosition;
  }

  /** Returns an estimate of the clock by which an entry that is sent now closes windows. */
  public long estimateCloseClockMillis() {
    return Math.min(estimateClockMillis(), environment.clock().getEpochMillis());
  }

  /** Returns an estimate of the ledger leader's clock, valid once an own entry is applied. */
  public long estimateClockMillis() {
    return environment.clock().getMonotonicMillis() + clockOffsetMillis;
  }

  public Submission submitCommand(LedgerCommand command) {
    Submission submission = new Submission(command);
    queue.add(submission);
    return submission;
  }

  /** Withdraws a submission unless it has been sent. */
  public void cancelSubmission(Submission submission) {
    queue.remove(submission);
  }

  public void renewProducer(ProducerKey producer) {
    if (renewedProducers.size() < 2 * ProducerTable.MAX_PRODUCER_COUNT) {
      renewedProducers.add(producer);
    }
  }

  /**
   * Sends the queued commands, and then the {@code proposals} of the watermark policy. {@code
   * drainedPosition} covers every commit that is not queued.
   */
  public void sendEntry(
      boolean isAdmitting, LatePosition drainedPosition, List<LedgerCommand> proposals) {
    List<LedgerCommand> commands = new ArrayList<>();
    while (!renewedProducers.isEmpty() && commands.size() < MAX_RENEWALS_PER_ENTRY) {
      commands.add(new LedgerCommand.RenewProducer(renewedProducers.removeFirst()));
    }
    int renewalCount = commands.size();
    List<Submission> submissions = selectSubmissions(MAX_COMMANDS_PER_ENTRY - renewalCount);
    for (Submission submission : submissions) {
      queue.remove(submission);
      commands.add(submission.command);
    }
    if (!renewedProducers.isEmpty() || !queue.isEmpty()) {
      commands.add(new LedgerCommand.DeferExpiry());
    }
    commands.addAll(proposals);
    LedgerRecord.Entry entry =
        new LedgerRecord.Entry(
            LedgerCodec.VERSION,
            getWriterId(),
            nextSequence++,
            environment.clock().getEpochMillis(),
            isAdmitting,
            queue.isEmpty() ? drainedPosition : LatePosition.ZERO,
            commands);
    sentAdmitting = isAdmitting;
    isUrgent = false;
    sentDrainedPosition = entry.drainedPosition();
    sendTimeMillis = environment.clock().getMonotonicMillis();
    unappliedEntry =
        new SentEntry(entry.sequence(), LedgerCodec.encodeRecord(entry), renewalCount, submissions);
    appendEntry(unappliedEntry);
  }

  public void retryIfDue() {
    if (unappliedEntry != null && environment.clock().getMonotonicMillis() >= retryTimeMillis) {
      appendEntry(unappliedEntry);
    }
  }

  public void handleEntry(
      LedgerRecord.Entry entry,
      long appendTimeMillis,
      long previousClosedMillis,
      LatePosition previousSealedPosition,
      LedgerReplica replica) {
    SentEntry sent = unappliedEntry;
    if (sent == null || entry.writerId() != getWriterId() || entry.sequence() != sent.sequence) {
      return;
    }
    // A slow append makes the estimate early, which the resulting early entry corrects.
    clockOffsetMillis = appendTimeMillis - sendTimeMillis - APPEND_LATENCY_MILLIS;
    appliedSequence = sent.sequence;
    unappliedEntry = null;
    LedgerState state = replica.getState();
    int commandIndex = sent.renewalCount;
    for (Submission submission : sent.submissions) {
      submission.isApplied = true;
      submission.outcome = replica.getLastOutcome(commandIndex++);
      submission.closedMillis = previousClosedMillis;
      submission.isOutdated = state.getPlanState().isOutdated(submission.command);
      if (submission.command.findCommit() instanceof LedgerCommand.Commit commit) {
        submission.isTrimmed = state.getManifests().isTrimmed(commit.blocks());

        submission.hasMissedClose =
            commit.missesClose(previousClosedMillis, previousSealedPosition);
      }
      submission.hasAdvancedSource =
          submission.command instanceof LedgerCommand.CommitSource source
              && state.getSource().hasAdvanced(source.advance());
    }
  }

  /** Abandons the unapplied entry, whose outcome can no longer be read. */
  public void abandonEntry() {
    unappliedEntry = null;
    appliedSequence = 0;
  }

  /** Returns the longest prefix of the queue that fits in one entry. */
  private List<Submission> selectSubmissions(int maxCount) {
    List<Submission> submissions = new ArrayList<>();
    int byteCount = 0;
    for (Submission submission : queue) {
      byteCount += LedgerCodec.measureCommandBytes(submission.command);
      if (submissions.size() == maxCount
          || (byteCount > MAX_SUBMISSION_BYTES_PER_ENTRY && !submissions.isEmpty())) {
        break;
      }
      // These come first, so that the trim offsets and plan after the entry hold for all its
      // commits.
      boolean invalidatesCommits =
          submission.command instanceof LedgerCommand.ReleasePanes
              || submission.command instanceof LedgerCommand.UpdatePlan;
      submissions.add(invalidatesCommits ? 0 : submissions.size(), submission);
    }
    return submissions;
  }

  private void appendEntry(SentEntry entry) {
    retryTimeMillis = Long.MAX_VALUE;
    Callback<Long> callback =
        Callback.of(
            _ -> scheduleRetry(entry, APPLY_TIMEOUT_MILLIS),
            _ -> scheduleRetry(entry, RETRY_DELAY_MILLIS));
    environment.log().appendRecord(partition, 0, entry.bytes, Log.AppendMode.IMMEDIATE, callback);
  }

  private void scheduleRetry(SentEntry entry, long delayMillis) {
    if (unappliedEntry != null && unappliedEntry.sequence == entry.sequence) {
      retryTimeMillis = environment.clock().getMonotonicMillis() + delayMillis;
    }
  }
}
