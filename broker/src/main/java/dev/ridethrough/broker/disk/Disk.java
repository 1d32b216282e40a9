package dev.ridethrough.broker.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** One flat directory of files. Every method may block, so agents use a {@link DiskQueue}. */
public interface Disk {
  /** Returns the names of all files, sorted. */
  List<String> listFiles() throws IOException;

  long getFileSize(String name) throws IOException;

  /** Fills {@code target} from {@code position} on, or up to the end of the file. */
  void readBytes(String name, long position, ByteBuffer target) throws IOException;

  /** Writes all of {@code source} at {@code position}. Creates the file if it does not exist. */
  void writeBytes(String name, long position, ByteBuffer source) throws IOException;

  /** Makes the file's content, size and directory entry durable. */
  void syncFile(String name) throws IOException;

  /** Deletes the file if it exists. A power loss may undo the deletion. */
  void deleteFile(String name) throws IOException;

  long getUsableBytes() throws IOException;
}
