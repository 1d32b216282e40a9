package dev.ridethrough.benchmarks.flink;

import dev.ridethrough.benchmarks.support.KafkaTopic;
import dev.ridethrough.benchmarks.support.Tasks;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.Waits;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.function.Consumer;

/** Writes the readings to Flink's input topic, with one thread for each partition. */
record FlinkInput(KafkaTopic topic, BaselineReadings readings) {
  private interface BatchEncoder {
    void encodeMessages(ReadingBatch batch, Consumer<byte[]> output);
  }

  private static final int BATCH_MILLIS = 40;
  private static final int READINGS_PER_MESSAGE = 1_000;

  /** Writes one LZ4-compressed JSON message for each reading. */
  void writeJson(long startMillis, long endMillis) {
    writeReadings(
        startMillis,
        endMillis,
        Map.of("batch.size", 512_000, "linger.ms", 200, "compression.type", "lz4"),
        KafkaTopic::encodeJsonMessages);
  }

  /** Writes each binary message as soon as the clock has reached its last reading. */
  void writeBinary(long startMillis, long endMillis, int lingerMillis) {
    writeReadings(
        startMillis,
        endMillis,
        Map.of("batch.size", 512_000, "linger.ms", lingerMillis),
        FlinkInput::encodeBinary);
  }

  private void writeReadings(
      long startMillis, long endMillis, Map<String, Object> settings, BatchEncoder encoder) {
    Tasks.runConcurrently(
        BaselineReadings.PARTITION_COUNT,
        partition ->
            topic.writeMessages(
                partition,
                settings,
                output -> {
                  ReadingBatch batch = new ReadingBatch();
                  for (long timeMillis = startMillis;
                      timeMillis < endMillis;
                      timeMillis += BATCH_MILLIS) {
                    readings.fillBatch(partition, timeMillis, BATCH_MILLIS, batch);
                    encoder.encodeMessages(batch, output);
                  }
                }));
  }

  /** The layout is that of ReadingBatch in benchmarks/flink. */
  private static void encodeBinary(ReadingBatch batch, Consumer<byte[]> output) {
    for (int firstRow = 0; firstRow < batch.rowCount; firstRow += READINGS_PER_MESSAGE) {
      int endRow = Math.min(batch.rowCount, firstRow + READINGS_PER_MESSAGE);
      long baseMillis = batch.timesMillis[firstRow];
      ByteBuffer message =
          ByteBuffer.allocate(8 + 12 * (endRow - firstRow))
              .order(ByteOrder.LITTLE_ENDIAN)
              .putLong(baseMillis);
      for (int row = firstRow; row < endRow; row++) {
        message
            .putInt((int) batch.meterIds[row])
            .putShort((short) batch.feederIds[row])
            .put((byte) batch.districtIds[row])
            .put((byte) (batch.timesMillis[row] - baseMillis))
            .putInt((int) batch.energiesWh[row]);
      }
      Waits.sleepUntil(batch.timesMillis[endRow - 1]);
      output.accept(message.array());
    }
  }
}
