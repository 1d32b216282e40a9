package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.disk.FileDisk;
import dev.ridethrough.broker.ordered.HistoryPosition;
import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stored sample of what format version 2 adds. */
final class RaftPositionMarkerTest {
  private static final Path SAMPLE = Path.of("src/test/resources/stored-formats/blocks-v2");
  private static final RaftPositionMarker POSITION_MARKER =
      new RaftPositionMarker(new HistoryPosition(-77, 1_234), 3, 5, 4_096);

  @Test
  void readsAndWritesSample(@TempDir Path directory) throws IOException {
    Disk disk = new FileDisk(SAMPLE);
    SegmentFile file = SegmentFile.listSegments(disk).getFirst();
    SegmentFile.Content content = file.scanContent(disk, (int) disk.getFileSize(file.getName()));
    assertThat(file.hasPositionMarkers()).isTrue();
    assertThat(RaftPositionMarker.parseHeader(content.rows().getFirst().header()))
        .contains(POSITION_MARKER);

    file.writeEntries(new FileDisk(directory), 0, List.of(POSITION_MARKER.toEntry()));
    assertThat(directory.resolve(file.getName()))
        .hasSameBinaryContentAs(SAMPLE.resolve(file.getName()));
  }

  @Test
  void readsRecordsAndPositionMarkerThroughIndex(@TempDir Path directory) throws IOException {
    Path sample = SAMPLE.resolveSibling("blocks-v2-indexed");
    for (String name : new FileDisk(sample).listFiles()) {
      Files.copy(sample.resolve(name), directory.resolve(name));
    }
    Disk disk = new FileDisk(directory);
    SegmentFile file = SegmentFile.listSegments(disk).getFirst();
    SegmentFile.Content content = file.loadContent(disk);
    assertThat(content).isEqualTo(file.scanContent(disk, (int) disk.getFileSize(file.getName())));
    assertThat(disk.listFiles())
        .hasSize(2)
        .allSatisfy(
            name ->
                assertThat(directory.resolve(name)).hasSameBinaryContentAs(sample.resolve(name)));
    assertThat(content.rows()).hasSize(4);
    assertThat(content.rows().get(2).header())
        .isEqualTo(new EntryHeader(new PartitionKey(7, 1), 42, 2, 1_002, 9_999, 69));
    assertThat(RaftPositionMarker.parseHeader(content.rows().getLast().header()))
        .contains(POSITION_MARKER);
  }
}
