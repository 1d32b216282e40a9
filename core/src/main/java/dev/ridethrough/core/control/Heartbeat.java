package dev.ridethrough.core.control;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * A message of the HEARTBEAT channel. A watcher sends a request, and the target's event loop sends
 * a response, so one exchange tests both directions and the loop.
 *
 * @param appliedOffset the sender's next control offset, which shows whether it can read the log;
 *     it stands still while the sender cannot read its input
 * @param timeoutMillis the silence that the sender asks its watchers to tolerate
 * @param overdueMillis for how long the sender has owed the partial of a live job's closed pane
 */
record Heartbeat(
    boolean response,
    long incarnation,
    long appliedOffset,
    long timeoutMillis,
    long overdueMillis) {
  private static final int FORMAT_VERSION = 1;

  byte[] encodeHeartbeat() {
    return new ByteWriter(32)
        .writeByte(FORMAT_VERSION)
        .writeBoolean(response)
        .writeLong(incarnation)
        .writeVarLong(appliedOffset)
        .writeVarLong(timeoutMillis)
        .writeVarLong(overdueMillis)
        .toByteArray();
  }

  static Heartbeat decodeHeartbeat(byte[] message) {
    ByteReader reader = new ByteReader(message);
    reader.checkVersion("Heartbeat", FORMAT_VERSION);
    return new Heartbeat(
        reader.readBoolean(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.getRemainingBytes() > 0 ? reader.readVarLong() : 0);
  }
}
