package dev.ridethrough.flink;

import static dev.ridethrough.flink.Workload.LONG_WINDOW_MILLIS;
import static dev.ridethrough.flink.Workload.PANE_MILLIS;
import static dev.ridethrough.flink.Workload.PARTITION_COUNT;
import static dev.ridethrough.flink.Workload.getRequiredProperty;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Each subtask aggregates one partition of binary messages; only window summaries cross the
 * network. loopSeconds > 0 reads the input topic cyclically; it must equal the topic's event-time
 * duration.
 */
public final class DataStreamJob {
  public static void main(String[] arguments) throws Exception {
    String bootstrapServers = getRequiredProperty("bootstrapServers");
    String inputTopic = getRequiredProperty("inputTopic");
    long loopMillis = 1_000 * Long.getLong("loopSeconds", 0);
    long watermarkDelayMillis = Long.getLong("watermarkDelayMillis", 0);
    long[] endOffsets =
        loopMillis > 0 ? fetchEndOffsets(bootstrapServers, inputTopic) : new long[0];
    var environment =
        new StreamExecutionEnvironment(
            GlobalConfiguration.loadConfiguration(getRequiredProperty("configDirectory")));
    environment.setBufferTimeout(5);
    environment
        .fromSource(
            new BatchSource(bootstrapServers, inputTopic, endOffsets),
            WatermarkStrategy.noWatermarks(),
            "readings",
            TypeInformation.of(ReadingBatch.class))
        .map(new TimestampShifter(loopMillis))
        .assignTimestampsAndWatermarks(
            WatermarkStrategy.forGenerator(
                context -> new PaneWatermarkGenerator(watermarkDelayMillis)))
        .transform("aggregate", TypeInformation.of(WindowSummary.class), new PartitionAggregator())
        .keyBy(summary -> summary.windowEnd + summary.windowSize / LONG_WINDOW_MILLIS, Types.LONG)
        .window(TumblingEventTimeWindows.of(Duration.ofMillis(PANE_MILLIS)))
        .reduce(WindowSummary::mergeSummary)
        .map(WindowSummary::formatRows)
        .sinkTo(
            KafkaSink.<String>builder()
                .setBootstrapServers(bootstrapServers)
                .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
                .setProperty("linger.ms", "0")
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.builder()
                        .setTopic(getRequiredProperty("outputTopic"))
                        .setValueSerializationSchema(new SimpleStringSchema())
                        .build())
                .build());
    environment.executeAsync("gridwell");
  }

  private static long[] fetchEndOffsets(String bootstrapServers, String topic) {
    Map<String, Object> settings = Map.of("bootstrap.servers", bootstrapServers);
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(topic, index))
              .toList();
      return partitions.stream().mapToLong(consumer.endOffsets(partitions)::get).toArray();
    }
  }

  /**
   * Emits a watermark delayMillis after each pane boundary. Timestamps within a partition are
   * ascending.
   */
  private static final class PaneWatermarkGenerator implements WatermarkGenerator<ReadingBatch> {
    private final long delayMillis;
    private long paneStart;

    PaneWatermarkGenerator(long delayMillis) {
      this.delayMillis = delayMillis;
    }

    @Override
    public void onEvent(ReadingBatch batch, long recordTimestamp, WatermarkOutput output) {
      long timeMillis = batch.getLastTimestamp() - delayMillis;
      if (timeMillis >= paneStart + PANE_MILLIS) {
        paneStart = timeMillis / PANE_MILLIS * PANE_MILLIS;
        output.emitWatermark(new Watermark(paneStart - 1));
      }
    }

    @Override
    public void onPeriodicEmit(WatermarkOutput output) {}
  }

  /** Adds loopMillis to the timestamps on each pass over the topic. */
  private static final class TimestampShifter
      implements MapFunction<ReadingBatch, ReadingBatch>, CheckpointedFunction {
    private final long loopMillis;
    private long passIndex = -1;

    @SuppressWarnings("NullAway.Init") // Set by initializeState.
    private transient ListState<Long> passIndexState;

    TimestampShifter(long loopMillis) {
      this.loopMillis = loopMillis;
    }

    @Override
    public ReadingBatch map(ReadingBatch batch) {
      if (batch.kafkaOffset == 0) {
        passIndex++;
      }
      batch.baseTimestamp += passIndex * loopMillis;
      return batch;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) throws Exception {
      passIndexState =
          context
              .getOperatorStateStore()
              .getListState(new ListStateDescriptor<>("passIndex", Types.LONG));
      passIndexState.get().forEach(value -> passIndex = value);
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) throws Exception {
      passIndexState.update(List.of(passIndex));
    }
  }
}
