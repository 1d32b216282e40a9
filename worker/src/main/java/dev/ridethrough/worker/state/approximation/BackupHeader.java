package dev.ridethrough.worker.state.approximation;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;

/**
 * The first bytes of a backup.
 *
 * @param exact whether the listed keys decode to exact values
 * @param incremental whether it lists only the keys that have changed since the previous one
 * @param omitsValues whether some listed keys have only a limit
 * @param empty whether it covers no row, not even one that failed the filter
 */
public record BackupHeader(boolean exact, boolean incremental, boolean omitsValues, boolean empty) {
  private static final int VERSION = 3;

  public static BackupHeader fromBackup(byte[] backup) {
    return readFrom(new ByteReader(backup));
  }

  static BackupHeader readFrom(ByteReader reader) {
    reader.checkVersion("backup", VERSION);
    return new BackupHeader(
        reader.readBoolean(), reader.readBoolean(), reader.readBoolean(), reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeByte(VERSION)
        .writeBoolean(exact)
        .writeBoolean(incremental)
        .writeBoolean(omitsValues)
        .writeBoolean(empty);
  }
}
