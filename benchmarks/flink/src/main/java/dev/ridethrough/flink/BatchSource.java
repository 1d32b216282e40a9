package dev.ridethrough.flink;

import java.util.List;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.KafkaSourceEnumState;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.connector.kafka.source.split.KafkaPartitionSplit;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * KafkaSource for binary messages. If endOffsets is not empty, a reader seeks to offset 0 after the
 * last message of its partition, so that a small topic supplies an unbounded run. Every message is
 * still fetched from the broker.
 */
record BatchSource(String bootstrapServers, String topic, long[] endOffsets)
    implements Source<ReadingBatch, KafkaPartitionSplit, KafkaSourceEnumState> {

  private final class BatchDeserializer implements KafkaRecordDeserializationSchema<ReadingBatch> {
    @SuppressWarnings("NullAway.Init") // Set by createReader.
    private transient SourceReader<ReadingBatch, KafkaPartitionSplit> reader;

    @Override
    public void deserialize(
        ConsumerRecord<byte[], byte[]> record, Collector<ReadingBatch> collector) {
      ReadingBatch batch = new ReadingBatch();
      batch.kafkaOffset = record.offset();
      batch.payload = record.value();
      batch.baseTimestamp = (long) ReadingBatch.LONG.get(batch.payload, 0);
      collector.collect(batch);
      if (endOffsets.length > 0 && record.offset() + 1 == endOffsets[record.partition()]) {
        reader.addSplits(
            List.of(new KafkaPartitionSplit(new TopicPartition(topic, record.partition()), 0)));
      }
    }

    @Override
    public TypeInformation<ReadingBatch> getProducedType() {
      return TypeInformation.of(ReadingBatch.class);
    }
  }

  private KafkaSource<ReadingBatch> buildKafkaSource(BatchDeserializer deserializer) {
    return KafkaSource.<ReadingBatch>builder()
        .setBootstrapServers(bootstrapServers)
        .setTopics(topic)
        .setStartingOffsets(OffsetsInitializer.earliest())
        .setDeserializer(deserializer)
        .setProperty("commit.offsets.on.checkpoint", "false")
        .setProperty("receive.buffer.bytes", "-1")
        .setProperty("max.partition.fetch.bytes", "2100000")
        .setProperty("fetch.max.wait.ms", "5")
        .build();
  }

  @Override
  public SourceReader<ReadingBatch, KafkaPartitionSplit> createReader(SourceReaderContext context)
      throws Exception {
    BatchDeserializer deserializer = new BatchDeserializer();
    deserializer.reader = buildKafkaSource(deserializer).createReader(context);
    return deserializer.reader;
  }

  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SplitEnumerator<KafkaPartitionSplit, KafkaSourceEnumState> createEnumerator(
      SplitEnumeratorContext<KafkaPartitionSplit> context) throws Exception {
    return buildKafkaSource(new BatchDeserializer()).createEnumerator(context);
  }

  @Override
  public SplitEnumerator<KafkaPartitionSplit, KafkaSourceEnumState> restoreEnumerator(
      SplitEnumeratorContext<KafkaPartitionSplit> context, KafkaSourceEnumState state)
      throws Exception {
    return buildKafkaSource(new BatchDeserializer()).restoreEnumerator(context, state);
  }

  @Override
  public SimpleVersionedSerializer<KafkaPartitionSplit> getSplitSerializer() {
    return buildKafkaSource(new BatchDeserializer()).getSplitSerializer();
  }

  @Override
  public SimpleVersionedSerializer<KafkaSourceEnumState> getEnumeratorCheckpointSerializer() {
    return buildKafkaSource(new BatchDeserializer()).getEnumeratorCheckpointSerializer();
  }
}
