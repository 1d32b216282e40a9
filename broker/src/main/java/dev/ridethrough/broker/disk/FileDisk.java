package dev.ridethrough.broker.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A directory of the file system. Thread-safe. A file stays open until it is deleted. */
public final class FileDisk implements Disk, AutoCloseable {
  private final Path directory;
  private final Map<String, FileChannel> channels = new HashMap<>();
  private final Set<String> syncedEntries = ConcurrentHashMap.newKeySet();

  /** Creates {@code directory} if it does not exist. */
  public FileDisk(Path directory) throws IOException {
    this.directory = directory.toAbsolutePath();
    createDirectory(this.directory);
  }

  private static void createDirectory(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectory(parent);
      Files.createDirectories(directory);
      syncDirectory(parent);
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  private synchronized FileChannel openChannel(String name, boolean createsFile)
      throws IOException {
    FileChannel channel = channels.get(name);
    if (channel == null) {
      channel =
          FileChannel.open(
              directory.resolve(name),
              createsFile ? Set.of(READ, WRITE, CREATE) : Set.of(READ, WRITE));
      channels.put(name, channel);
    }
    return channel;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return openChannel(name, false).size();
  }

  @Override
  public void readBytes(String name, long position, ByteBuffer target) throws IOException {
    FileChannel channel = openChannel(name, false);
    long origin = position - target.position();
    int byteCount = 0;
    while (target.hasRemaining() && byteCount >= 0) {
      byteCount = channel.read(target, origin + target.position());
    }
  }

  @Override
  public void writeBytes(String name, long position, ByteBuffer source) throws IOException {
    FileChannel channel = openChannel(name, true);
    long origin = position - source.position();
    while (source.hasRemaining()) {
      channel.write(source, origin + source.position());
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    openChannel(name, false).force(false);
    if (!syncedEntries.contains(name)) {
      syncDirectory(directory);
      syncedEntries.add(name);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    FileChannel channel;
    synchronized (this) {
      channel = channels.remove(name);
      syncedEntries.remove(name);
      Files.deleteIfExists(directory.resolve(name));
    }
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public long getUsableBytes() throws IOException {
    return Files.getFileStore(directory).getUsableSpace();
  }

  @Override
  public synchronized void close() throws IOException {
    for (FileChannel channel : channels.values()) {
      channel.close();
    }
  }
}
