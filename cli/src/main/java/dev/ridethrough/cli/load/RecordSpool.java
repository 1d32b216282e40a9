package dev.ridethrough.cli.load;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Keeps the records of several files on disk, to be read again in another order of the files. */
final class RecordSpool implements Closeable {
  private record Block(long offset, int length) {}

  private final Path temporaryDirectory;
  private final FileChannel channel;
  private final Map<Integer, List<Block>> blocksByFileIndex = new HashMap<>();
  private final RecordList buffer = new RecordList();
  private int bufferFileIndex;

  RecordSpool(Path temporaryDirectory) throws IOException {
    this.temporaryDirectory = temporaryDirectory;
    channel = SortedRun.openTemporaryFile(temporaryDirectory);
  }

  void addRecord(FileRecord record) {
    if (record.fileIndex() != bufferFileIndex || buffer.getByteCount() >= SortedRun.BLOCK_BYTES) {
      flushBuffer();
    }
    bufferFileIndex = record.fileIndex();
    buffer.add(record);
  }

  /** No record may be added afterwards. */
  void forEachRecord(int fileIndex, Consumer<FileRecord> consumer) throws IOException {
    flushBuffer();
    for (Block block : blocksByFileIndex.getOrDefault(fileIndex, List.of())) {
      DataInputStream input =
          new DataInputStream(Channels.newInputStream(channel.position(block.offset)));
      SortedRun.readBlock(input, block.length).forEach(consumer);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void flushBuffer() {
    if (buffer.isEmpty()) {
      return;
    }
    try {
      byte[] bytes = buffer.encodeRecords();
      blocksByFileIndex
          .computeIfAbsent(bufferFileIndex, _ -> new ArrayList<>())
          .add(new Block(channel.position(), bytes.length));
      Channels.newOutputStream(channel).write(bytes);
      buffer.clear();
    } catch (IOException cause) {
      throw RecordSorter.createDiskException(temporaryDirectory, cause);
    }
  }
}
