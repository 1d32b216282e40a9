package dev.ridethrough.gateway.watermark;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerCommand.AdvanceWatermark;
import dev.ridethrough.gateway.entry.LedgerCommand.Commit;
import dev.ridethrough.gateway.entry.LedgerCommand.FollowClock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * The watermark in the ledger's state machine. It applies the decisions that entries carry, and
 * makes none. Unlike those of the {@link WatermarkPolicy}, its rules are part of the stored format.
 */
public final class LoggedWatermark {
  /** A {@link FollowClock} whose writer had not applied more entries than this is ignored. */
  private static final int MAX_UNOBSERVED_ENTRY_COUNT = 64;

  /** For each recent entry, the lowest hold that its commands can have added. Newest first. */
  private final Deque<Long> recentHoldsMillis = new ArrayDeque<>();

  private long delayMillis;
  private long entryCount;
  private long timeMillis;
  private boolean isLive;

  public LoggedWatermark(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  public void readFrom(ByteReader reader) {
    recentHoldsMillis.addAll(reader.readList(reader::readVarLong));
    entryCount = reader.readVarLong();
    timeMillis = reader.readVarLong();
    isLive = reader.readBoolean();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeList(recentHoldsMillis, writer::writeVarLong);
    writer.writeVarLong(entryCount).writeVarLong(timeMillis).writeBoolean(isLive);
  }

  /** A longer delay pauses the watermark, which never decreases. */
  public void setDelayMillis(long newDelayMillis) {
    delayMillis = newDelayMillis;
  }

  public long getTimeMillis() {
    return timeMillis;
  }

  public boolean isLive() {
    return isLive;
  }

  /** Returns the number of applied entries, without those of a legacy version. */
  public long getEntryCount() {
    return entryCount;
  }

  /** Must precede the application of the entry's {@code commands}. */
  public void recordEntry(List<LedgerCommand> commands) {
    entryCount++;
    recentHoldsMillis.addFirst(
        commands.stream()
            .mapToLong(LoggedWatermark::getMinHoldMillis)
            .min()
            .orElse(Long.MAX_VALUE));
    if (recentHoldsMillis.size() > MAX_UNOBSERVED_ENTRY_COUNT) {
      recentHoldsMillis.removeLast();
    }
  }

  public void advanceWatermark(AdvanceWatermark decision) {
    timeMillis = Math.max(timeMillis, decision.timeMillis());
    isLive |= decision.isLive();
  }

  /** Limits {@code command} by the clock, and by the entries that its writer had not applied. */
  public void followClock(FollowClock command, long clockMillis) {
    long unobservedCount = entryCount - command.observedEntryCount();
    if (unobservedCount > 0 && unobservedCount <= recentHoldsMillis.size()) {
      long limitMillis = Math.min(command.limitMillis(), clockMillis - delayMillis);
      timeMillis =
          Math.max(
              timeMillis,
              recentHoldsMillis.stream().limit(unobservedCount).reduce(limitMillis, Math::min));
    }
  }

  /** Sets the watermark of an entry of a legacy version, which may be below the previous one. */
  public void replaceWatermark(long newTimeMillis, boolean isNowLive) {
    timeMillis = newTimeMillis;
    isLive = isNowLive;
  }

  /** Returns a lower bound of the holds that a policy may derive from {@code command}. */
  private static long getMinHoldMillis(LedgerCommand command) {
    return switch (command) {
      case Commit commit ->
          commit.producer() == null
              ? Long.MAX_VALUE
              : Objects.requireNonNullElse(commit.producer().watermarkMillis(), 0L);
      case AdvanceWatermark _,
          FollowClock _,
          LedgerCommand.CountRejections _,
          LedgerCommand.ReleasePanes _,
          LedgerCommand.ReportOffsets _,
          LedgerCommand.CommitTable _,
          LedgerCommand.ConfirmTables _,
          LedgerCommand.SetTableError _,
          LedgerCommand.RemoveWriter _ ->
          Long.MAX_VALUE;
      default -> 0;
    };
  }
}
