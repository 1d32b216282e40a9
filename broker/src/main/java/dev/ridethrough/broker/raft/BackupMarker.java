package dev.ridethrough.broker.raft;

import dev.ridethrough.broker.raft.PeerReport.BackupState;
import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The empty files which show that a directory has come from a backup. The first write replaces the
 * operator's marker with one that is named after the end of the log. That one expires with the next
 * entry, so a crash cannot separate the two changes. Confined to the disk's thread.
 */
final class BackupMarker {
  /** The operator creates this file in each copy of a backup. */
  static final String FILE_NAME = "backup-marker";

  private static final String ADMITTED_PREFIX = "restored-at-";

  private final List<String> fileNames = new ArrayList<>();

  /** {@code position} is the end of the log on {@code disk}. */
  BackupState readState(Disk disk, LogPosition position) throws IOException {
    disk.listFiles().stream()
        .filter(name -> name.equals(FILE_NAME) || name.startsWith(ADMITTED_PREFIX))
        .forEach(fileNames::add);
    if (fileNames.contains(FILE_NAME)) {
      return BackupState.MARKED;
    }
    return fileNames.contains(formatName(position)) ? BackupState.ADMITTED : BackupState.NONE;
  }

  /**
   * Call it before a journal file is started with a log that ends at {@code position}. The sync of
   * that file covers the deletion.
   */
  void replaceOperatorMarker(Disk disk, LogPosition position) throws IOException {
    if (fileNames.contains(FILE_NAME)) {
      fileNames.add(formatName(position));
      disk.writeAndSync(formatName(position), 0, List.of(ByteBuffer.allocate(0)));
      disk.deleteFile(FILE_NAME);
      fileNames.remove(FILE_NAME);
    }
  }

  /** Call it once a log that ends at {@code position} is durable. */
  void deleteExpiredMarkers(Disk disk, LogPosition position) throws IOException {
    for (String name : List.copyOf(fileNames)) {
      if (position.equals(LogPosition.EMPTY) || !name.equals(formatName(position))) {
        disk.deleteFile(name);
        fileNames.remove(name);
      }
    }
  }

  private static String formatName(LogPosition position) {
    return ADMITTED_PREFIX + position.term() + "-" + position.index();
  }
}
