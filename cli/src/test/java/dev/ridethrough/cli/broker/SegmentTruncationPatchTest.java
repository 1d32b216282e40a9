package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentTruncationPatchTest {
  @Test
  void findsRetainedBatchAfterReopenedSegmentIsTruncated(@TempDir File directory) throws Exception {
    KafkaPatches.applyPatches();
    LogConfig config = new LogConfig(Map.of());
    LogSegment segment = LogSegment.open(directory, 0, config, Time.SYSTEM, 0, false);
    segment.append(0, createBatch(0, 2_000));
    segment.append(1, createBatch(1, 3_000));
    segment.onBecomeInactiveSegment();
    segment.close();

    segment = LogSegment.open(directory, 0, config, Time.SYSTEM, true, 0, false, "");
    segment.truncateTo(1);
    segment.append(1, createBatch(1, 1_000));
    segment.append(2, createBatch(2, 1_000));
    segment.append(3, createBatch(3, 2_000));
    long offset = segment.findOffsetByTimestamp(2_000, 0, Integer.MAX_VALUE).orElseThrow().offset;
    segment.close();

    assertThat(offset).isZero();
  }

  private static MemoryRecords createBatch(long offset, long timestamp) {
    return MemoryRecords.withRecords(
        offset, Compression.NONE, 0, new SimpleRecord(timestamp, new byte[5_000]));
  }
}
