package dev.ridethrough.broker.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory of the file system. Thread-safe. No file stays open between calls. */
public final class FileDisk implements Disk, AutoCloseable {
  /** Small enough to stay in the processor's cache between the two copies of a write. */
  private static final ThreadLocal<ByteBuffer> WRITE_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(256 << 10));

  private final Path directory;
  private final Set<String> syncedEntries = ConcurrentHashMap.newKeySet();

  /** Creates {@code directory} if it does not exist. */
  public FileDisk(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    PrivateDirectories.createDirectory(this.directory);
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return Files.size(directory.resolve(name));
  }

  @Override
  public void readBytes(String name, long position, ByteBuffer target) throws IOException {
    readRanges(name, Map.of(position, target));
  }

  @Override
  public void readRanges(String name, Map<Long, ByteBuffer> targets) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name), READ)) {
      for (Map.Entry<Long, ByteBuffer> range : targets.entrySet()) {
        ByteBuffer target = range.getValue();
        long origin = range.getKey() - target.position();
        int byteCount = 0;
        while (target.hasRemaining() && byteCount >= 0) {
          byteCount = channel.read(target, origin + target.position());
        }
      }
    }
  }

  @Override
  public void writeBytes(String name, long position, ByteBuffer source) throws IOException {
    writeBuffers(name, position, List.of(source));
  }

  @Override
  public void writeBuffers(String name, long position, List<ByteBuffer> sources)
      throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name), WRITE, CREATE)) {
      writeToChannel(channel, position, sources);
    }
  }

  @Override
  public void writeAndSync(String name, long position, List<ByteBuffer> sources)
      throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name), WRITE, CREATE)) {
      writeToChannel(channel, position, sources);
      syncChannel(name, channel);
    }
  }

  /** Passes direct sources to the kernel as they are, and copies the others in chunks. */
  private static void writeToChannel(FileChannel channel, long position, List<ByteBuffer> sources)
      throws IOException {
    channel.position(position);
    ByteBuffer chunk = WRITE_BUFFER.get().clear();
    List<ByteBuffer> vector = new ArrayList<>();
    int copiedIndex = 0;
    for (ByteBuffer source : sources) {
      if (source.isDirect()) {
        vector.add(chunk.slice(copiedIndex, chunk.position() - copiedIndex));
        vector.add(source);
        copiedIndex = chunk.position();
        continue;
      }
      while (source.hasRemaining()) {
        int byteCount = Math.min(source.remaining(), chunk.remaining());
        chunk.put(source.slice(source.position(), byteCount));
        source.position(source.position() + byteCount);
        if (!chunk.hasRemaining()) {
          vector.add(chunk.position(copiedIndex));
          writeVector(channel, vector);
          chunk.clear();
          copiedIndex = 0;
        }
      }
    }
    vector.add(chunk.flip().position(copiedIndex));
    writeVector(channel, vector);
  }

  /** Writes all buffers of {@code vector}, and clears it. */
  private static void writeVector(FileChannel channel, List<ByteBuffer> vector) throws IOException {
    ByteBuffer[] buffers = vector.toArray(ByteBuffer[]::new);
    vector.clear();
    for (int index = 0; index < buffers.length; index++) {
      while (buffers[index].hasRemaining()) {
        channel.write(buffers, index, buffers.length - index);
      }
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name), WRITE)) {
      syncChannel(name, channel);
    }
  }

  private void syncChannel(String name, FileChannel channel) throws IOException {
    channel.force(false);
    if (!syncedEntries.contains(name)) {
      syncDirectory(directory);
      syncedEntries.add(name);
    }
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    syncedEntries.remove(name);
    Files.move(directory.resolve(name), directory.resolve(newName));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    syncedEntries.remove(name);
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public long getUsableBytes() throws IOException {
    long byteCount = directory.toFile().getUsableSpace();
    // Both calls report an error as 0.
    if (byteCount == 0 && directory.toFile().getTotalSpace() == 0) {
      throw new IOException("directory=%s is missing or unreadable".formatted(directory));
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    syncedEntries.clear();
  }
}
