package dev.ridethrough.simulator;

import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A disk in memory that outlives processes. It tears, loses and corrupts writes on request. */
public final class SimulatedDisk implements Disk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  /** Smaller than a real sector, so that small writes tear too. */
  private static final int SECTOR_BYTES = 64;

  private static final class StoredFile {
    byte[] content = new byte[0];
    int size;
    int syncedSize;
    boolean isEntrySynced;

    /** The durable name of a file whose new name is not synced. */
    @Nullable String syncedName;

    /** The durable content of each sector that has been written since the last sync. */
    final Map<Integer, byte[]> oldSectors = new TreeMap<>();

    StoredFile copyFile() {
      StoredFile copy = new StoredFile();
      copy.content = content.clone();
      copy.size = size;
      copy.syncedName = syncedName;
      copy.syncedSize = syncedSize;
      copy.isEntrySynced = isEntrySynced;
      copy.oldSectors.putAll(oldSectors);
      return copy;
    }
  }

  private final Scheduler scheduler;
  private final Map<String, StoredFile> files = new TreeMap<>();
  private final Map<String, StoredFile> unsyncedDeletions = new TreeMap<>();
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long extraLatencyMicros;
  private double lostWriteProbability;
  private double errorProbability;

  public SimulatedDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Returns a queue whose operations take simulated time. They take effect at their start, but
   * their syncs only at their end, so that a power loss can tear them.
   *
   * @param isAlive tells whether the process that owns the queue still runs
   */
  public DiskQueue createQueue(Executor eventLoop, BooleanSupplier isAlive) {
    return new SimulatedDiskQueue(scheduler, this, eventLoop, isAlive);
  }

  public DiskQueue createQueue(SimulatedProcess<?> process) {
    return createQueue(process::submitTask, process::isAlive);
  }

  /** Sets the total size of the files beyond which a write fails. */
  public void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  public void setExtraLatencyMillis(long latencyMillis) {
    extraLatencyMicros = latencyMillis * 1_000;
  }

  /** Sets the probability that a write changes no content, although it and its sync succeed. */
  public void setLostWriteProbability(double probability) {
    lostWriteProbability = probability;
  }

  /** Sets the probability that a read, a write or a sync throws. */
  public void setErrorProbability(double probability) {
    errorProbability = probability;
  }

  /** Keeps a random subset of the unsynced sectors, files and deletions. End the process first. */
  public void cutPower() {
    unsyncedDeletions.values().removeIf(_ -> scheduler.drawBoolean(0.5));
    for (StoredFile file : List.copyOf(files.values())) {
      if (!file.isEntrySynced && scheduler.drawBoolean(0.5)) {
        files.values().remove(file);
        if (file.syncedName != null) {
          files.putIfAbsent(file.syncedName, file);
        }
      }
    }
    unsyncedDeletions.forEach(files::putIfAbsent);
    unsyncedDeletions.clear();
    for (StoredFile file : files.values()) {
      double lossProbability = scheduler.getRandom().nextInt(5) / 4.0;
      file.oldSectors.forEach(
          (start, content) -> {
            if (scheduler.drawBoolean(lossProbability)) {
              System.arraycopy(content, 0, file.content, start, SECTOR_BYTES);
            }
          });
      if (scheduler.drawBoolean(0.5)) {
        file.size = scheduler.getRandom().nextInt(file.syncedSize, file.size + 1);
        Arrays.fill(file.content, file.size, file.content.length, (byte) 0);
      }
      markSynced(file);
    }
  }

  /** Flips one random bit of a random file, and returns false if no file has content. */
  public boolean flipBit() {
    List<StoredFile> candidates = files.values().stream().filter(file -> file.size > 0).toList();
    if (candidates.isEmpty()) {
      return false;
    }
    RandomGenerator random = scheduler.getRandom();
    StoredFile file = candidates.get(random.nextInt(candidates.size()));
    file.content[random.nextInt(file.size)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    return true;
  }

  /** Returns a healthy disk with the present files, to stand for an old disk later. */
  public SimulatedDisk copyDisk() {
    SimulatedDisk copy = new SimulatedDisk(scheduler);
    files.forEach((name, file) -> copy.files.put(name, file.copyFile()));
    return copy;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(file -> file.size).sum();
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return getFile(name).size;
  }

  @Override
  public void readBytes(String name, long position, ByteBuffer target) throws IOException {
    drawError(name);
    StoredFile file = getFile(name);
    if (position < file.size) {
      target.put(
          file.content, (int) position, Math.min(target.remaining(), file.size - (int) position));
    }
  }

  @Override
  public void writeBytes(String name, long position, ByteBuffer source) throws IOException {
    drawError(name);
    StoredFile file = files.computeIfAbsent(name, _ -> new StoredFile());
    int start = Math.toIntExact(position);
    int end = (int) Math.min(start + source.remaining(), file.size + getUsableBytes());
    if (end > start) {
      if (end + SECTOR_BYTES > file.content.length) {
        file.content = Arrays.copyOf(file.content, 2 * end + SECTOR_BYTES);
      }
      for (int sector = start - start % SECTOR_BYTES; sector < end; sector += SECTOR_BYTES) {
        file.oldSectors.computeIfAbsent(
            sector, from -> Arrays.copyOfRange(file.content, from, from + SECTOR_BYTES));
      }
      file.size = Math.max(file.size, end);
      if (scheduler.drawBoolean(lostWriteProbability)) {
        source.position(source.position() + end - start);
      } else {
        source.get(file.content, start, end - start);
      }
    }
    if (source.hasRemaining()) {
      throw new IOException("no space left for file=" + name);
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    prepareSync(name).run();
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    drawError(name);
    StoredFile file = getFile(name);
    files.put(newName, files.remove(name));
    file.syncedName = file.isEntrySynced ? name : file.syncedName;
    file.isEntrySynced = false;
  }

  @Override
  public void deleteFile(String name) {
    StoredFile file = files.remove(name);
    if (file != null && file.isEntrySynced) {
      unsyncedDeletions.put(name, file);
    }
  }

  @Override
  public long getUsableBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  /** Throws if the sync fails, and otherwise returns the action that completes it. */
  Runnable prepareSync(String name) throws IOException {
    drawError(name);
    StoredFile file = getFile(name);
    return () -> markSynced(file);
  }

  long drawLatencyMicros() {
    return extraLatencyMicros + scheduler.getRandom().nextLong(100, 2_000);
  }

  private void markSynced(StoredFile file) {
    if (!file.isEntrySynced) {
      unsyncedDeletions.clear();
    }
    file.isEntrySynced = true;
    file.syncedSize = file.size;
    file.oldSectors.clear();
  }

  private StoredFile getFile(String name) throws IOException {
    StoredFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private void drawError(String name) throws IOException {
    if (scheduler.drawBoolean(errorProbability)) {
      throw new IOException("simulated I/O error on file=" + name);
    }
  }
}
