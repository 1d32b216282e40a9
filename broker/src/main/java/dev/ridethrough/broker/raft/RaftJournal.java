package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.DiskQueue;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * MicroRaft's store, made asynchronous. The library expects a flush to block. Here its calls only
 * mark the state as changed, and whatever depends on that state waits in {@link #runWhenDurable}.
 */
final class RaftJournal implements RaftStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftJournal.class);
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final long COMMIT_INDEX_DELAY_MILLIS = 200;

  /** Rewriting the state from memory repairs any corruption of the file. */
  private static final long REWRITE_INTERVAL_MILLIS = 30_000;

  private static final long MAX_VOTE_DELAY_MILLIS = 2_000;
  private static final long WRITE_TIMEOUT_MILLIS = 5_000;
  private static final int MAX_WAITING_ACTIONS = 256;

  private final DiskQueue disk;
  private final JournalFiles files;
  private final Clock clock;
  private final long diskId;
  private final Consumer<JournalFrame> durabilityListener;
  private List<Runnable> nextFrameActions = new ArrayList<>();

  /** Null unless a frame is being written. */
  private @Nullable List<Runnable> currentFrameActions;

  private @Nullable JournalFrame lastFrame;
  private ClusterIdentity identity = ClusterIdentity.NONE;
  private LogPosition storedPosition = LogPosition.EMPTY;
  private long sequence;
  private long firstDurableSequence;
  private long firstChangedIndex = Long.MAX_VALUE;
  private long snapshotIndex;
  private long writeMillis;
  private long rewriteMillis = Long.MIN_VALUE;
  private long voteDeadlineMillis = Long.MIN_VALUE;
  private boolean isChanged = true;
  private boolean hasFailed;

  RaftJournal(
      DiskQueue disk,
      JournalFiles files,
      Clock clock,
      long diskId,
      long sequence,
      Consumer<JournalFrame> durabilityListener) {
    this.disk = disk;
    this.files = files;
    this.clock = clock;
    this.diskId = diskId;
    this.sequence = sequence;
    this.durabilityListener = durabilityListener;
  }

  boolean isDurable() {
    return !isChanged && currentFrameActions == null;
  }

  /** Returns false while writes fail or hang. */
  boolean isHealthy() {
    return !hasFailed
        && (currentFrameActions == null
            || clock.getMonotonicMillis() < writeMillis + WRITE_TIMEOUT_MILLIS);
  }

  /** Returns the end of the log that was last synced, or else restored. */
  LogPosition getStoredPosition() {
    return storedPosition;
  }

  void setRestoredPosition(LogPosition position) {
    storedPosition = position;
  }

  @SuppressWarnings("ReferenceEquality")
  void setIdentity(ClusterIdentity latest) {
    isChanged |= latest != identity && !latest.equals(identity);
    identity = latest;
  }

  /** Returns the sequence of the first frame that this journal has synced, or 0. */
  long getFirstDurableSequence() {
    return firstDurableSequence;
  }

  int getDurableTerm() {
    return lastFrame == null ? 0 : lastFrame.term();
  }

  /**
   * Returns when a voter with an equally slow disk will have synced its vote in the latest term.
   */
  long getVoteDeadlineMillis() {
    return voteDeadlineMillis;
  }

  void markChanged() {
    isChanged = true;
  }

  /** Runs {@code action} once the present state is synced. Drops it if too many are waiting. */
  void runWhenDurable(Runnable action) {
    List<Runnable> actions = isChanged ? nextFrameActions : currentFrameActions;
    if (actions == null) {
      action.run();
    } else if (actions.size() < MAX_WAITING_ACTIONS) {
      actions.add(action);
    }
  }

  /** Starts the next write, if one is due. No task of the library may be running. */
  void writeChanges(RaftState state, boolean isCurrent) {
    long nowMillis = clock.getMonotonicMillis();
    if (currentFrameActions != null
        || (hasFailed && nowMillis < writeMillis + RETRY_DELAY_MILLIS)) {
      return;
    }
    boolean startsFile =
        hasFailed || nowMillis >= rewriteMillis || state.log().snapshotIndex() != snapshotIndex;
    boolean isCommitIndexDue =
        lastFrame != null
            && lastFrame.commitIndex() < state.commitIndex()
            && nowMillis >= writeMillis + COMMIT_INDEX_DELAY_MILLIS;
    if (!isChanged && !startsFile && !isCommitIndexDue) {
      return;
    }
    JournalFrame frame = captureFrame(state, startsFile);
    LogPosition position = LogPosition.fromLog(state.log());
    List<Runnable> actions = nextFrameActions;
    currentFrameActions = actions;
    nextFrameActions = new ArrayList<>();
    isChanged = false;
    firstChangedIndex = Long.MAX_VALUE;
    snapshotIndex = state.log().snapshotIndex();
    writeMillis = nowMillis;
    rewriteMillis = startsFile ? nowMillis + REWRITE_INTERVAL_MILLIS : rewriteMillis;
    disk.submitOperation(
        target -> {
          files.writeFrame(target, frame, startsFile, isCurrent);
          return frame;
        },
        Callback.of(_ -> handleSync(frame, position, actions), this::handleFailure));
  }

  private JournalFrame captureFrame(RaftState state, boolean startsFile) {
    RaftLog log = state.log();
    long lastIndex = log.lastLogOrSnapshotIndex();
    long firstIndex =
        startsFile ? log.snapshotIndex() + 1 : Math.min(firstChangedIndex, lastIndex + 1);
    return new JournalFrame(
        diskId,
        ++sequence,
        state.term(),
        state.votedEndpoint() == null ? null : MemberEndpoint.getAddress(state.votedEndpoint()),
        state.commitIndex(),
        lastFrame == null ? Members.fromGroup(state.initialMembers()) : lastFrame.initialMembers(),
        startsFile && log.snapshotIndex() > 0
            ? (SnapshotChunk) ((List<?>) log.snapshotEntry().getOperation()).getFirst()
            : null,
        firstIndex,
        firstIndex > lastIndex ? List.of() : log.getLogEntriesBetween(firstIndex, lastIndex),
        identity);
  }

  private void handleSync(JournalFrame frame, LogPosition position, List<Runnable> actions) {
    if (lastFrame != null && frame.term() > lastFrame.term()) {
      long nowMillis = clock.getMonotonicMillis();
      voteDeadlineMillis =
          nowMillis + Math.min(MAX_VOTE_DELAY_MILLIS, 3 * (nowMillis - writeMillis));
    }
    currentFrameActions = null;
    firstDurableSequence = lastFrame == null ? frame.sequence() : firstDurableSequence;
    lastFrame = frame;
    storedPosition = position;
    hasFailed = false;
    actions.forEach(Runnable::run);
    durabilityListener.accept(frame);
  }

  private void handleFailure(Exception cause) {
    if (!hasFailed) {
      LOGGER.error("Cannot write the Raft journal; retrying: {}", cause.toString());
    }
    currentFrameActions = null;
    hasFailed = true;
    isChanged = true;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    markChanged();
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    truncateLogEntriesFrom(entries.getFirst().getIndex());
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    firstChangedIndex = Math.min(firstChangedIndex, index);
    markChanged();
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    markChanged();
  }

  // The remaining calls report nothing that captureFrame does not find by itself.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void flush() {}
}
