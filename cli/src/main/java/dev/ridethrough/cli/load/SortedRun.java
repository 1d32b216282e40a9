package dev.ridethrough.cli.load;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;

/**
 * Sorted records in a temporary file. The file is private to the user, and on POSIX systems it is
 * unlinked once open, so that it does not outlive the process.
 *
 * @param blockLengths the bytes of each encoded {@link RecordList} in the file
 * @param level how many merges the records have been through
 */
record SortedRun(FileChannel channel, List<Integer> blockLengths, int level) implements Closeable {
  static final int BLOCK_BYTES = 128 << 10;

  static SortedRun writeRun(Path directory, Iterator<FileRecord> records, int level)
      throws IOException {
    FileChannel channel = openTemporaryFile(directory);
    OutputStream output = Channels.newOutputStream(channel);
    List<Integer> blockLengths = new ArrayList<>();
    RecordList block = new RecordList();
    while (records.hasNext()) {
      block.add(records.next());
      if (block.getByteCount() >= BLOCK_BYTES || !records.hasNext()) {
        byte[] bytes = block.encodeRecords();
        output.write(bytes);
        blockLengths.add(bytes.length);
        block.clear();
      }
    }
    return new SortedRun(channel, blockLengths, level);
  }

  static FileChannel openTemporaryFile(Path directory) throws IOException {
    return FileChannel.open(
        Files.createTempFile(directory, "ridethrough-sort-", null),
        StandardOpenOption.READ,
        StandardOpenOption.WRITE,
        StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Invalidates any earlier iterator. The iterator throws UncheckedIOException. */
  Iterator<FileRecord> iterateRecords() throws IOException {
    DataInputStream input = new DataInputStream(Channels.newInputStream(channel.position(0)));
    Queue<Integer> unreadLengths = new ArrayDeque<>(blockLengths);
    return new Iterator<>() {
      private Iterator<FileRecord> block = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        return block.hasNext() || !unreadLengths.isEmpty();
      }

      @Override
      public FileRecord next() {
        if (!block.hasNext()) {
          block = readBlock(input, unreadLengths.remove()).iterator();
        }
        return block.next();
      }
    };
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  static RecordList readBlock(DataInputStream input, int byteCount) {
    try {
      byte[] bytes = new byte[byteCount];
      input.readFully(bytes);
      return RecordList.decodeRecords(ByteBuffer.wrap(bytes));
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }
}
