package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.EventTimeTracker;
import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A producer's unbroken run of answered sequences, and the event time that it has reached.
 *
 * <p>The run starts when sequence 0 is answered. For a producer that starts higher, {@link
 * #startAtFirstSequence} starts it at the lowest sequence that was answered or announced.
 */
public final class SequenceRun {
  private static final int MAX_PENDING_RANGE_COUNT = 1024;

  /** Consecutive answered sequences that are not yet connected to the run. */
  private record PendingRange(long endSequence, @Nullable EventTimeSummary summary) {}

  private final NavigableMap<Long, PendingRange> pendingByStart = new TreeMap<>();
  private EventTimeTracker tracker = new EventTimeTracker();
  private long nextSequence;
  private long firstSequence = Long.MAX_VALUE;
  private long firstBatchId;

  static SequenceRun readFrom(ByteReader reader, int ledgerVersion) {
    SequenceRun run = new SequenceRun();
    run.tracker = EventTimeTracker.readFrom(reader, ledgerVersion);
    run.nextSequence = reader.readVarLong();
    run.firstSequence = reader.readVarLong();
    run.firstBatchId = reader.readLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      run.pendingByStart.put(
          reader.readVarLong(),
          new PendingRange(
              reader.readVarLong(), reader.readOptional(() -> EventTimeSummary.readFrom(reader))));
    }
    return run;
  }

  void writeTo(ByteWriter writer) {
    tracker.writeTo(writer);
    writer.writeVarLong(nextSequence).writeVarLong(firstSequence);
    writer.writeLong(firstBatchId).writeVarLong(pendingByStart.size());
    pendingByStart.forEach(
        (startSequence, range) -> {
          writer.writeVarLong(startSequence).writeVarLong(range.endSequence);
          writer.writeOptional(range.summary, summary -> summary.writeTo(writer));
        });
  }

  public long getNextSequence() {
    return nextSequence;
  }

  EventTimeTracker getTracker() {
    return tracker;
  }

  /** Returns whether an answered sequence waits for an earlier one. */
  boolean hasGap() {
    return !pendingByStart.isEmpty();
  }

  /** Returns whether sequences are answered, and nothing shows whether earlier ones exist. */
  boolean isStartUndecided() {
    return nextSequence == 0 && firstSequence > 0 && !pendingByStart.isEmpty();
  }

  /**
   * Returns whether the start is undecided, and every answered sequence is above {@code sequence}.
   */
  boolean precedesAllAnswers(long sequence) {
    return isStartUndecided() && sequence < pendingByStart.firstKey();
  }

  /** Returns whether announcing {@code sequence} would lower the start of the run. */
  public boolean isBeforeStart(long sequence) {
    return nextSequence == 0 && sequence < firstSequence;
  }

  /** Makes the run wait for a sequence that is in flight. */
  public void announceSequence(long sequence) {
    if (isBeforeStart(sequence)) {
      firstSequence = sequence;
    }
  }

  void startAtFirstSequence(long clockMillis) {
    nextSequence = firstSequence;
    appendConnectedRange(clockMillis);
  }

  /**
   * Adds an answered sequence, and returns whether it shows that the producer restarted.
   *
   * @param isRecentRun whether a sequence below the run's first can be a delayed part of the run
   */
  boolean addSequence(
      long sequence,
      LedgerCommand.Commit commit,
      @Nullable EventTimeSummary summary,
      boolean isRecentRun,
      long clockMillis) {
    long batchId = Objects.requireNonNullElse(commit.batchId(), 0L);
    if (isRecentRun && nextSequence > 0 && sequence < firstSequence) {
      firstSequence = sequence;
      firstBatchId = batchId;
      return false;
    }
    boolean isRestart =
        (sequence == 0 || sequence == firstSequence)
            && commit.reusesSequence()
            && batchId != firstBatchId;
    if (isRestart) {
      pendingByStart.tailMap(nextSequence, true).clear();
      tracker = new EventTimeTracker();
      firstSequence = sequence;
      nextSequence = sequence;
    }
    announceSequence(sequence);
    if (sequence == firstSequence && sequence >= nextSequence) {
      firstBatchId = batchId;
    }
    if (sequence == nextSequence) {
      pendingByStart.headMap(nextSequence, true).clear();
      appendRange(new PendingRange(sequence + 1, summary), clockMillis);
      appendConnectedRange(clockMillis);
    } else if (sequence > nextSequence || commit.reusesSequence()) {
      // A reused sequence may belong to a restart whose first sequence is still in flight.
      addPending(sequence, summary);
    }
    return isRestart;
  }

  /** Gives up on the missing sequences, and returns whether there were any. */
  boolean skipGaps(long clockMillis) {
    boolean hasGaps = !pendingByStart.isEmpty();
    pendingByStart.values().forEach(range -> appendRange(range, clockMillis));
    pendingByStart.clear();
    return hasGaps;
  }

  private void appendConnectedRange(long clockMillis) {
    PendingRange connected = pendingByStart.remove(nextSequence);
    if (connected != null) {
      appendRange(connected, clockMillis);
    }
  }

  private void appendRange(PendingRange range, long clockMillis) {
    tracker.addSummary(range.summary, clockMillis);
    nextSequence = range.endSequence;
  }

  private void addPending(long sequence, @Nullable EventTimeSummary summary) {
    Map.Entry<Long, PendingRange> before = pendingByStart.floorEntry(sequence);
    if (before != null && before.getValue().endSequence > sequence) {
      return;
    }
    PendingRange range = new PendingRange(sequence + 1, summary);
    PendingRange after = pendingByStart.remove(sequence + 1);
    if (after != null) {
      range = concatenateRanges(range, after);
    }
    if (before != null && before.getValue().endSequence == sequence) {
      pendingByStart.put(before.getKey(), concatenateRanges(before.getValue(), range));
    } else if (pendingByStart.size() < MAX_PENDING_RANGE_COUNT) {
      pendingByStart.put(sequence, range);
    }
  }

  private static PendingRange concatenateRanges(PendingRange first, PendingRange second) {
    return new PendingRange(
        second.endSequence, EventTimeSummary.concatenateSummaries(first.summary, second.summary));
  }
}
