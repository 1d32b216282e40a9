package dev.ridethrough.core.gateway.ingest;

import java.util.List;

/** A record of a job's ledger topic. */
sealed interface LedgerRecord {
  /**
   * One group commit of a gateway. Every entry, with or without commands, also proposes to close
   * the windows that the holds and the clocks allow.
   *
   * @param version the format version in which the entry is stored
   * @param writerId the gateway's incarnation
   * @param sequence increases with each entry of the writer; the fold ignores repeated entries
   * @param writerClockMillis the gateway's wall clock
   * @param isAdmitting whether the gateway admits batches once it has folded this entry
   * @param drainedMillis the gateway commits no row before this time in a later entry
   */
  record Entry(
      int version,
      long writerId,
      long sequence,
      long writerClockMillis,
      boolean isAdmitting,
      long drainedMillis,
      List<LedgerCommand> commands)
      implements LedgerRecord {}

  /**
   * The {@link LedgerState} after the records before {@code nextOffset}, without the batch table.
   *
   * @param activeMillis the state's active time
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(int version, long nextOffset, long activeMillis, byte[] state)
      implements LedgerRecord {}
}
