package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.RowValidity;

/** Fills a {@link ResponseTable} from a ledger snapshot of the versions 1 to 5. */
public final class ResponseArchiveReader {
  /** An archive of this size has dropped responses with invalid rows in open panes. */
  private static final int MAX_ARCHIVED_COUNT = 4_096 + 32_768;

  private ResponseArchiveReader() {}

  /**
   * Reads the archive of the latest responses, which only version 5 has.
   *
   * @param plan the snapshot's plan; the archive has no plan versions
   * @param panesEndMillis the end of the snapshot's last pane with rows
   * @param futureLimitMillis no acknowledged row of the snapshot is later
   */
  public static void readArchive(
      ByteReader reader,
      int version,
      JobPlan plan,
      long panesEndMillis,
      long futureLimitMillis,
      ResponseTable table) {
    int responseCount = version >= 5 ? reader.readVarInt() : 0;
    for (int index = 0; index < responseCount; index++) {
      long batchId = reader.readLong();
      BatchResponse response =
          new BatchResponse(
              AcceptedRange.readFrom(reader),
              RowValidity.readFrom(reader),
              plan.getVersion(),
              false,
              true);
      long requiredUntilMillis = response.mayHaveInvalidRows() ? reader.readVarLong() : 0;
      table
          .addResponse("", batchId, response, requiredUntilMillis > 0)
          .addBounds(BatchSetBounds.createUnknown(requiredUntilMillis, requiredUntilMillis));
    }
    // With lateness, these versions kept every entry with rows in a pane that is not final.
    boolean mayLackRequiredResponse =
        !plan.source().allowsLateness() && (version < 5 || responseCount == MAX_ARCHIVED_COUNT);
    long rowsEndMillis = Math.min(panesEndMillis, futureLimitMillis + 1);
    table.addUnknownBatches(
        BatchSetBounds.createUnknown(rowsEndMillis, mayLackRequiredResponse ? panesEndMillis : 0));
    if (version < 5 && mayLackRequiredResponse) {
      table.setLegacyBounds(
          new LegacyBatchBounds(rowsEndMillis, panesEndMillis, futureLimitMillis + 1));
    }
  }
}
