package dev.ridethrough.broker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Transport.Channel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers with a backlog share the stores' uplinks, which carry three times the input's rate. */
final class CongestedStoreTest {
  /** The writer appends about 320 bytes a millisecond. */
  private static final int MAX_VALUE_BYTES = 3_000;

  private static final int READER_COUNT = 6;
  private static final long TOTAL_BYTES_PER_MILLI = READER_COUNT * 1_000;

  /** Without any duplicate, the backlog would take 9.5 s. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void sendsFewDuplicatesWhileReadersCatchUp(int runningStoreCount) {
    StoreCluster cluster = new StoreCluster(1, 3);
    RecordWriter writer = new RecordWriter(cluster, "s1", StoreCluster.TOPIC, MAX_VALUE_BYTES);
    cluster.scheduler.runFor(20_000);
    cluster.stores.forEach(
        store -> store.process.limitUplink(TOTAL_BYTES_PER_MILLI / runningStoreCount));
    cluster.stores.stream()
        .skip(runningStoreCount)
        .forEach(store -> store.process.pauseProcess(60_000));

    List<RecordReader> readers =
        IntStream.range(0, READER_COUNT)
            .mapToObj(index -> new RecordReader(cluster, "s" + index % 3))
            .toList();
    cluster.scheduler.runFor(25_000);

    var recordIds = writer.finishAppends();
    readers.forEach(reader -> reader.awaitRecords(recordIds, 500));
    assertThat(cluster.simulation.getNetwork().getSentBytes(Channel.STORE_LIVE))
        .isLessThan(readers.stream().mapToLong(RecordReader::getValueBytes).sum() * 14 / 10);
  }
}
