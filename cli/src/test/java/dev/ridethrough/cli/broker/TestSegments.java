package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;

/** Test discovery would load the unpatched {@link LogSegment} for a signature in a test class. */
final class TestSegments {
  private TestSegments() {}

  static LogSegment createSegment(Path directory) throws IOException {
    LogSegment segment =
        LogSegment.open(directory.toFile(), 0, new LogConfig(Map.of()), Time.SYSTEM, 0, false);
    for (int offset = 0; offset < 3; offset++) {
      SimpleRecord record = new SimpleRecord(offset, new byte[10_000]);
      segment.append(offset, MemoryRecords.withRecords(offset, Compression.NONE, record));
    }
    return segment;
  }
}
