package dev.ridethrough.gateway.legacy;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A producer's unbroken run of sequences, in ledger versions 1, 2 and 5. */
final class LegacySequenceRun {
  private static final int MAX_PENDING_RANGE_COUNT = 1024;

  private record PendingRange(long endSequence, @Nullable EventTimeSummary summary) {}

  private final NavigableMap<Long, PendingRange> pendingByStart = new TreeMap<>();
  private LegacyTimeTracker tracker = new LegacyTimeTracker();
  private long nextSequence;
  private long firstSequence = Long.MAX_VALUE;
  private long firstBatchId;

  static LegacySequenceRun readFrom(ByteReader reader) {
    LegacySequenceRun run = new LegacySequenceRun();
    run.tracker = LegacyTimeTracker.readFrom(reader);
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

  long getNextSequence() {
    return nextSequence;
  }

  LegacyTimeTracker getTracker() {
    return tracker;
  }

  boolean hasGap() {
    return !pendingByStart.isEmpty();
  }

  boolean isStartUndecided() {
    return nextSequence == 0 && firstSequence > 0 && !pendingByStart.isEmpty();
  }

  boolean precedesAllAnswers(long sequence) {
    return isStartUndecided() && sequence < pendingByStart.firstKey();
  }

  boolean isBeforeStart(long sequence) {
    return nextSequence == 0 && sequence < firstSequence;
  }

  void announceSequence(long sequence) {
    if (isBeforeStart(sequence)) {
      firstSequence = sequence;
    }
  }

  void startAtFirstSequence(long clockMillis) {
    nextSequence = firstSequence;
    appendConnectedRange(clockMillis);
  }

  boolean addSequence(
      long sequence, LedgerCommand.Commit commit, boolean isRecentRun, long clockMillis) {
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
      tracker = new LegacyTimeTracker();
      firstSequence = sequence;
      nextSequence = sequence;
    }
    announceSequence(sequence);
    if (sequence == firstSequence && sequence >= nextSequence) {
      firstBatchId = batchId;
    }
    if (sequence == nextSequence) {
      pendingByStart.headMap(nextSequence, true).clear();
      appendRange(new PendingRange(sequence + 1, commit.summary()), clockMillis);
      appendConnectedRange(clockMillis);
    } else if (sequence > nextSequence || commit.reusesSequence()) {
      addPending(sequence, commit.summary());
    }
    return isRestart;
  }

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
        second.endSequence, LegacyTimeTracker.concatenateSummaries(first.summary, second.summary));
  }
}
