package dev.ridethrough.core.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** One flat directory of files. Every method may block, so agents use a {@link DiskQueue}. */
public interface Disk {
  /** Returns the names of all files, sorted. */
  List<String> listFiles() throws IOException;

  long getFileSize(String name) throws IOException;

  /** Fills {@code target} from {@code position} on, or up to the end of the file. */
  void readBytes(String name, long position, ByteBuffer target) throws IOException;

  /** Writes all of {@code source} at {@code position}. Creates the file if it does not exist. */
  void writeBytes(String name, long position, ByteBuffer source) throws IOException;

  /** Fills each target from the position that is its key, or up to the end of the file. */
  default void readRanges(String name, Map<Long, ByteBuffer> targets) throws IOException {
    for (Map.Entry<Long, ByteBuffer> target : targets.entrySet()) {
      readBytes(name, target.getKey(), target.getValue());
    }
  }

  /** Writes {@code sources} one after another from {@code position} on. */
  default void writeBuffers(String name, long position, List<ByteBuffer> sources)
      throws IOException {
    long nextPosition = position;
    for (ByteBuffer source : sources) {
      int byteCount = source.remaining();
      writeBytes(name, nextPosition, source);
      nextPosition += byteCount;
    }
  }

  /** Makes the file's content, size and directory entry durable. */
  void syncFile(String name) throws IOException;

  /** Has the effect of {@link #writeBuffers} and then {@link #syncFile}. */
  default void writeAndSync(String name, long position, List<ByteBuffer> sources)
      throws IOException {
    writeBuffers(name, position, sources);
    syncFile(name);
  }

  /** Gives a file an unused name. A power loss may undo that until the file is synced. */
  void renameFile(String name, String newName) throws IOException;

  /** Deletes the file if it exists. A power loss may undo the deletion. */
  void deleteFile(String name) throws IOException;

  long getUsableBytes() throws IOException;
}
