package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SourceGapCheckTest {
  @Test
  @ExpectedToFail(
      value = "Without a follower, a corrupt base offset is taken for a gap from compaction",
      withExceptions = AssertionError.class)
  void skipsNoOffsetsAtACorruptHeaderOfTheOnlyReplica() {
    SourceGapCheck gapCheck = new SourceGapCheck();
    assertThat(gapCheck.filterResponse(createCorruptResponse(), 0)).isFalse();

    gapCheck.finishRound(0);

    assertThat(gapCheck.filterResponse(createCorruptResponse(), 0))
        .as("the corrupt batch is accepted")
        .isFalse();
  }

  private static PartitionData createCorruptResponse() {
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    records.buffer().putLong(0, 4_096);
    return new PartitionData().setHighWatermark(10_000).setRecords(records);
  }
}
