package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;

/**
 * The plans that updates have replaced, while a response may refer to them. A repeat is parsed with
 * the plan of its first commit, so the ledger need not store which of its rows were invalid.
 */
public final class SupersededPlans {
  /** Bounds a snapshot. A repeat with an older plan gets its response from the rejected list. */
  static final int MAX_PLAN_COUNT = 32;

  /** Exceeds the time for which a {@link ResponseTable} has a recent response. */
  private static final long RETENTION_MILLIS = 2 * ResponseTable.RETENTION_MILLIS;

  /** {@code boundaryMillis} follows every pane that {@code plan} has stored. */
  private record Entry(JobPlan plan, long boundaryMillis, long updateActiveMillis) {}

  /** In ascending order of version. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  public void readFrom(ByteReader reader) {
    entries.addAll(
        reader.readList(
            () ->
                new Entry(
                    ((ControlRecord.JobUpdated) ControlRecord.decodeRecord(reader.readBytes()))
                        .plan(),
                    reader.readVarLong(),
                    reader.readVarLong())));
  }

  /** Stores each plan in a control record, which has the version of the plan's format. */
  public void writeTo(ByteWriter writer) {
    writer.writeList(
        entries,
        entry ->
            writer
                .writeBytes(
                    new ControlRecord.JobUpdated(new UUID(0, 0), "", entry.plan).encodeRecord())
                .writeVarLong(entry.boundaryMillis)
                .writeVarLong(entry.updateActiveMillis));
  }

  /** Keeps {@code previous}, unless {@code current} parses every body in the same way. */
  public void addUpdate(JobPlan previous, JobPlan current, long boundaryMillis, long activeMillis) {
    if (current.history().hasNewerEpoch(previous.getVersion(), Long.MAX_VALUE)) {
      entries.addLast(new Entry(previous, boundaryMillis, activeMillis));
    }
    if (entries.size() > MAX_PLAN_COUNT) {
      entries.removeFirst();
    }
  }

  /** The latest plan stays, for the responses that a job with few batches keeps indefinitely. */
  public void removeExpired(long finalMillis, long activeMillis) {
    while (entries.size() > 1
        && entries.getFirst().boundaryMillis <= finalMillis
        && entries.getFirst().updateActiveMillis + RETENTION_MILLIS <= activeMillis) {
      entries.removeFirst();
    }
  }

  /** Returns the latest plan that parses like {@code version}, or else the nearest later one. */
  public JobPlan selectPlan(int version, JobPlan current) {
    return entries.stream()
        .map(Entry::plan)
        .filter(plan -> plan.getVersion() >= version)
        .findFirst()
        .orElse(current);
  }
}
