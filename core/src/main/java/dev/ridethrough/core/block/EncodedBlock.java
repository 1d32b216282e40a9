package dev.ridethrough.core.block;

/** One record for {@code logPartition}. It gets its label when it is appended. */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedBlock(
    int logPartition, long paneStartMillis, byte[] bytes, int rowCount, boolean isLate) {
  public EncodedBlock(int logPartition, long paneStartMillis, byte[] bytes, int rowCount) {
    this(logPartition, paneStartMillis, bytes, rowCount, false);
  }

  /** Returns a copy that can get another label while the log still holds this one's array. */
  public EncodedBlock copyBlock() {
    return new EncodedBlock(logPartition, paneStartMillis, bytes.clone(), rowCount, isLate);
  }
}
