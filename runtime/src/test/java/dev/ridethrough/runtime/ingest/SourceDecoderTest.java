package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.runtime.kafka.CommittedRecords;
import dev.ridethrough.runtime.kafka.SourcePosition;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class SourceDecoderTest {
  private static final int TEXT_LENGTH = 1_000;
  private static final int MESSAGE_COUNT = 10_000;
  private static final String JOB_FILE =
      """
      name: expanding
      source:
        name: readings
        kafka: {topic: input}
        columns: {site: VARCHAR, ts: TIMESTAMP}
        partition_key: site
        event_time: ts
      queries:
        counts:
          sql: >
            SELECT window_start, window_end, COUNT(DISTINCT site || '%s') AS site_count
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_start, window_end
      """
          .formatted("x".repeat(TEXT_LENGTH));

  @Test
  void readsOnlyTheMessagesWhoseDerivedTextItCanReserve() {
    MemoryPool pool = new MemoryPool(4 << 20);
    SimpleRecord[] messages = new SimpleRecord[MESSAGE_COUNT];
    Arrays.fill(
        messages, new SimpleRecord("{\"site\": \"a\", \"ts\": 1800000000000}".getBytes(UTF_8)));
    var data =
        new PartitionData().setRecords(MemoryRecords.withRecords(Compression.NONE, messages));
    var records = CommittedRecords.fromResponse(data, new SourcePosition(0, null));
    var decoder =
        new SourceDecoder(
            JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)),
            null,
            () -> pool.createReservation("source", 1));

    SourceDecoder.Output output =
        decoder
            .decodeInputs(
                List.of(new SourceDecoder.Input(0, records, Long.MAX_VALUE)),
                0,
                pool.createReservation("source", 1))
            .getFirst();

    int rowCount = output.part().rows().getRowCount();
    assertThat(pool.getReservedBytes())
        .isGreaterThan((long) rowCount * TEXT_LENGTH)
        .isLessThanOrEqualTo(pool.getCapacityBytes());
    assertThat(output.next().offset()).isPositive().isEqualTo(rowCount);
    assertThat(output.failure()).isNull();
  }
}
