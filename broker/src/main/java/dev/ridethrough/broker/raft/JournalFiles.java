package dev.ridethrough.broker.raft;

import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and writes the files of a journal. Confined to the disk's thread. */
final class JournalFiles {
  private static final Pattern FILE_NAME = Pattern.compile("raft-\\d{18}");

  /** A file grows by this many zeros, so that most syncs change no file system metadata. */
  private static final int PADDING_BYTES = 64 << 10;

  /** The whole state on the disk, if any, and how far it can be trusted. */
  record Recovery(
      @Nullable JournalFrame state,
      PeerReport.DiskState diskState,
      PeerReport.BackupState backupState) {
    /** A marker may also be left in the directory of which a snapshot was taken. */
    boolean isMarkedOriginal() {
      return backupState == PeerReport.BackupState.MARKED
          && diskState == PeerReport.DiskState.CURRENT;
    }
  }

  private final @Nullable Disk witness;
  private final BackupMarker marker = new BackupMarker();
  private long fileNumber;
  private String fileName = "";
  private long position;
  private long fileBytes;
  private boolean isDamaged;

  JournalFiles(@Nullable Disk witness) {
    this.witness = witness;
  }

  /**
   * Reads the intact prefix of the newest file that has one. After a failed sync it may exist only
   * in the page cache, where no later sync finds it. So it is durable only once it is rewritten.
   */
  Recovery recoverState(Disk disk) throws IOException {
    List<String> names = listFiles(disk);
    JournalFrame state = null;
    for (int index = names.size() - 1; index >= 0 && state == null; index--) {
      state = readFile(disk, names.get(index));
      fileNumber = state == null ? 0 : parseNumber(names.get(index));
    }
    // Only the very first write can be torn without leaving an older file.
    isDamaged |= state == null && !names.isEmpty() && !names.equals(List.of(formatName(1)));
    // A file that cannot be read now may be the last durable one, so its number is not reused.
    fileNumber = isDamaged ? parseNumber(names.getLast()) : fileNumber;
    return new Recovery(
        state,
        judgeDisk(state, WitnessRecord.readRecord(witness)),
        marker.readState(disk, state == null ? LogPosition.EMPTY : state.getLastPosition()));
  }

  private PeerReport.DiskState judgeDisk(
      @Nullable JournalFrame state, @Nullable WitnessRecord witnessed) {
    if (state != null && witnessed != null && witnessed.diskId() == state.diskId()) {
      isDamaged |= state.sequence() < witnessed.sequence();
      if (!isDamaged && witnessed.isCurrent() && !state.hasEmptyLog()) {
        return PeerReport.DiskState.CURRENT;
      }
    }
    if (isDamaged) {
      return PeerReport.DiskState.DAMAGED;
    }
    return state == null || state.hasEmptyLog()
        ? PeerReport.DiskState.EMPTY
        : PeerReport.DiskState.UNVERIFIED;
  }

  private @Nullable JournalFrame readFile(Disk disk, String name) {
    ByteBuffer file;
    try {
      file = ByteBuffer.allocate(Math.toIntExact(disk.getFileSize(name)));
      disk.readBytes(name, 0, file);
    } catch (IOException _) {
      isDamaged = true;
      return null;
    }
    JournalFrame state = null;
    int prefixBytes = 0;
    for (int index = 0; index < file.limit(); index = Math.max(index + 1, prefixBytes)) {
      int frameBytes = JournalFrame.measureFrame(file, index);
      if (frameBytes > 0) {
        JournalFrame frame = JournalFrame.decodeFrame(file, index, frameBytes);
        // Each frame is synced before the next is written, so only the last can be torn.
        if (index > prefixBytes || (state != null && frame.sequence() != state.sequence() + 1)) {
          isDamaged = true;
          break;
        }
        state = state == null ? frame : state.mergeFrame(frame);
        prefixBytes += frameBytes;
      }
    }
    return state;
  }

  /** Writes and syncs {@code frame}. After a failure, the next frame must start a file. */
  void writeFrame(Disk disk, JournalFrame frame, boolean startsFile, boolean isCurrent)
      throws IOException {
    if (startsFile) {
      marker.replaceOperatorMarker(disk, frame.getLastPosition());
      fileName = formatName(fileNumber + 1);
      disk.deleteFile(fileName);
      position = 0;
      fileBytes = 0;
    }
    byte[] bytes = frame.encodeFrame();
    byte[] padded =
        position + bytes.length > fileBytes
            ? Arrays.copyOf(bytes, bytes.length + PADDING_BYTES)
            : bytes;
    disk.writeAndSync(fileName, position, List.of(ByteBuffer.wrap(padded)));
    fileBytes = Math.max(fileBytes, position + padded.length);
    position += bytes.length;
    if (witness != null) {
      new WitnessRecord(frame.diskId(), frame.sequence(), isCurrent).writeRecord(witness);
    }
    if (startsFile) {
      fileNumber++;
      deleteOtherFiles(disk);
      marker.deleteExpiredMarkers(disk, frame.getLastPosition());
    }
  }

  private void deleteOtherFiles(Disk disk) throws IOException {
    for (String name : listFiles(disk)) {
      if (!name.equals(formatName(fileNumber))) {
        disk.deleteFile(name);
      }
    }
  }

  private static List<String> listFiles(Disk disk) throws IOException {
    return disk.listFiles().stream().filter(FILE_NAME.asMatchPredicate()).toList();
  }

  private static long parseNumber(String name) {
    return Long.parseLong(name.substring("raft-".length()));
  }

  private static String formatName(long fileNumber) {
    return String.format(Locale.ROOT, "raft-%018d", fileNumber);
  }
}
