package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.disk.FileDisk;
import dev.ridethrough.core.node.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A segment whose latest sync has failed, as the next process finds it. */
final class SegmentRecoveryTest {
  @Test
  void recoveredEntriesSurvivePowerLoss(@TempDir Path directory) throws IOException {
    Disk pageCache = new FileDisk(directory.resolve("cache"));
    Disk device = new FileDisk(directory.resolve("device"));
    Path sample = Path.of("src/test/resources/stored-formats/blocks-v1");
    SegmentFile file = SegmentFile.listSegments(new FileDisk(sample)).getFirst();
    // A failed sync leaves the pages readable and clean, so only later writes reach the device.
    Files.copy(sample.resolve(file.getName()), directory.resolve("cache").resolve(file.getName()));
    device.writeBytes(file.getName(), 0, ByteBuffer.allocate(1));

    SegmentFile.Content content = file.loadContent(new CachedDisk(pageCache, device));

    assertThat(content.rows()).hasSize(3);
    assertThat(file.scanContent(device, content.byteCount())).isEqualTo(content);
  }

  private record CachedDisk(Disk pageCache, Disk device) implements Disk {
    @Override
    public List<String> listFiles() throws IOException {
      return pageCache.listFiles();
    }

    @Override
    public long getFileSize(String name) throws IOException {
      return pageCache.getFileSize(name);
    }

    @Override
    public void readBytes(String name, long position, ByteBuffer target) throws IOException {
      pageCache.readBytes(name, position, target);
    }

    @Override
    public void writeBytes(String name, long position, ByteBuffer source) throws IOException {
      device.writeBytes(name, position, source.duplicate());
      pageCache.writeBytes(name, position, source);
    }

    @Override
    public void syncFile(String name) throws IOException {
      device.syncFile(name);
    }

    @Override
    public void renameFile(String name, String newName) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deleteFile(String name) throws IOException {
      device.deleteFile(name);
      pageCache.deleteFile(name);
    }

    @Override
    public long getUsableBytes() throws IOException {
      return device.getUsableBytes();
    }
  }
}
