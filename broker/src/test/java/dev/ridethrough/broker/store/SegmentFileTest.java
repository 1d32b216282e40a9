package dev.ridethrough.broker.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.broker.disk.FileDisk;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stored samples, on real files. */
final class SegmentFileTest {
  private static final Path SAMPLE = Path.of("src/test/resources/stored-formats/blocks-v1");

  private final Path directory;
  private final Disk disk;
  private final SegmentFile file;

  SegmentFileTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    for (String name : new FileDisk(SAMPLE).listFiles()) {
      Files.copy(SAMPLE.resolve(name), directory.resolve(name));
    }
    disk = new FileDisk(directory);
    file = SegmentFile.listSegments(disk).getFirst();
  }

  @Test
  void readsSample() throws IOException {
    List<String> values = new ArrayList<>();
    readEntries()
        .forEach(
            entry -> entry.readRecords(record -> values.add(new String(record.value(), UTF_8))));
    assertThat(values).containsExactly("first", "second", "third");
    assertThat(readEntries().getLast().header())
        .isEqualTo(new EntryHeader(new PartitionKey(7, 1), 42, 2, 1_002, 9_999, 69));
  }

  @Test
  void writesSample() throws IOException {
    List<Entry> entries = readEntries();
    file.deleteFiles(disk);
    file.writeEntries(disk, 0, entries);
    file.loadContent(disk);
    assertThat(disk.listFiles())
        .hasSize(2)
        .allSatisfy(
            name ->
                assertThat(directory.resolve(name)).hasSameBinaryContentAs(SAMPLE.resolve(name)));
  }

  /** A start scans and rewrites each segment that has no index. */
  @Test
  void keepsIndexThroughPowerLoss() throws IOException {
    List<Entry> entries = readEntries();
    for (int seed = 0; seed < 20; seed++) {
      SimulatedDisk simulatedDisk = new SimulatedDisk(new Scheduler(seed));
      file.writeEntries(simulatedDisk, 0, entries);
      SegmentFile.Content content = file.loadContent(simulatedDisk);

      simulatedDisk.cutPower();

      int byteCount = (int) simulatedDisk.getFileSize(file.getName());
      simulatedDisk.writeBytes(file.getName(), 0, ByteBuffer.allocate(byteCount));
      assertThat(file.loadContent(simulatedDisk)).as("seed=%d", seed).isEqualTo(content);
    }
  }

  @Test
  void flippedBitCostsOneEntryInSegmentAndNoneInIndex() throws IOException {
    List<SegmentFile.Row> rows = file.loadContent(disk).rows();
    for (String name : disk.listFiles()) {
      byte[] original = Files.readAllBytes(SAMPLE.resolve(name));
      for (int index = 0; index < original.length; index++) {
        byte[] damaged = original.clone();
        damaged[index] ^= (byte) (1 << (index % Byte.SIZE));
        disk.writeBytes(name, 0, ByteBuffer.wrap(damaged));
        if (name.equals(file.getName())) {
          assertThat(file.scanContent(disk, damaged.length).rows()).hasSize(2).isSubsetOf(rows);
        } else {
          assertThat(file.loadContent(disk).rows()).isEqualTo(rows);
        }
      }
    }
  }

  @Test
  void scansSegmentLargerThanItsBuffer() throws IOException {
    PendingRecord record =
        new PendingRecord(
            new LogPartition("a.input", 0),
            0,
            new byte[Log.MAX_RECORD_BYTES],
            0,
            Callback.ignoreOutcome());
    EntryHeader header = new EntryHeader(new PartitionKey(1, 0), 1, 0, 0, 0, Entry.MAX_BYTES);
    Entry entry = new Entry(header, SharedBuffer.wrapArray(new byte[Entry.MAX_BYTES]), 0);
    entry.writeRecords(List.of(record));
    file.writeEntries(disk, (int) disk.getFileSize(file.getName()), Collections.nCopies(7, entry));
    SegmentFile.Content content = file.recoverContent(disk);
    assertThat(content.rows()).hasSize(10);
    assertThat(content.countDamagedBytes()).isZero();
  }

  @Test
  void writesSampleOfVersion3() throws IOException {
    Path sample = SAMPLE.resolveSibling("blocks-v3");
    List<Entry> entries = readEntries();
    file.deleteFiles(disk);
    SegmentFile current = new SegmentFile(7, file.marker());
    current.writeEntries(disk, 0, entries.subList(0, 1));
    current.writeEntries(
        disk, (int) disk.getFileSize(current.getName()), entries.subList(1, entries.size()));
    current.loadContent(disk);
    assertThat(disk.listFiles())
        .hasSize(2)
        .allSatisfy(
            name ->
                assertThat(directory.resolve(name)).hasSameBinaryContentAs(sample.resolve(name)));
    int byteCount = (int) disk.getFileSize(current.getName());
    assertThat(current.scanContent(disk, byteCount).rows())
        .extracting(SegmentFile.Row::header)
        .isEqualTo(entries.stream().map(Entry::header).toList());
  }

  @Test
  void refusesUnknownVersion() throws IOException {
    Files.createFile(directory.resolve(file.getName().replace(".v1.", ".v9.")));
    assertThatThrownBy(() -> SegmentFile.listSegments(disk)).hasMessageContaining("version=9");
  }

  private List<Entry> readEntries() throws IOException {
    StoreSegment segment = new StoreSegment(file);
    List<StoredEntry> locations =
        file.loadContent(disk).rows().stream()
            .map(row -> new StoredEntry(row.header(), segment, row.position(), 0))
            .toList();
    return locations.stream().map(file.readEntries(disk, locations)::get).toList();
  }
}
