package dev.ridethrough.benchmarks.operator;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.LongStream;

/** Plans the Gridwell job and encodes the generator's readings as log records. */
final class GridwellInput {
  static final int BATCH_INTERVAL_MILLIS = 5;
  private static final int SOLAR_PERCENT = 15;
  private static final long SURGE_RAMP_MILLIS = 30_000;
  private static final long SURGE_HOLD_MILLIS = 60_000;

  private final InputOptions options;
  private final JobPlan plan;
  private final Population population;
  private final ReadingSource source;

  GridwellInput(InputOptions options) throws IOException {
    this.options = options;
    String yaml =
        Files.readString(options.jobFile)
            .replace(
                "meter_id: BIGINT", options.stringIds ? "meter_id: VARCHAR" : "meter_id: BIGINT")
            .replace(
                "  partition_key:",
                "  partitions: %d\n  partition_key:".formatted(options.partitionCount));
    plan = JobPlanner.planJob(yaml, new ClusterSize(3, 3));
    population =
        new Population(
            options.seed,
            options.meterCount,
            options.feederCount,
            options.districtCount,
            ReadingSchema.fromStringIds(options.stringIds),
            SOLAR_PERCENT);
    RateProfile rate =
        new RateProfile(
            options.readingsPerSecond,
            4.0 * options.readingsPerSecond,
            options.surgeStartMillis,
            SURGE_RAMP_MILLIS,
            SURGE_HOLD_MILLIS,
            Long.MAX_VALUE);
    source = new ReadingSource(new Workload(population, rate, 1, 0, BATCH_INTERVAL_MILLIS));
  }

  JobPlan getPlan() {
    return plan;
  }

  /** Returns the sequence numbers of the batches that start in the given range of event time. */
  static LongStream listSequences(long fromMillis, long toMillis) {
    return LongStream.range(
        Math.ceilDiv(fromMillis, BATCH_INTERVAL_MILLIS),
        Math.ceilDiv(toMillis, BATCH_INTERVAL_MILLIS));
  }

  /** Encodes a range of event time, on all cores. */
  List<EncodedBlock> encodeBlocks(long fromMillis, long toMillis) {
    BlockEncoder encoder = new BlockEncoder(plan);
    return listSequences(fromMillis, toMillis)
        .parallel()
        .mapToObj(
            sequence ->
                encoder.encodeBlocks(
                    convertBatch(generateBatch(sequence)), sequence, Long.MAX_VALUE))
        .flatMap(List::stream)
        .toList();
  }

  List<Block> createBlocks(long fromMillis, long toMillis) {
    InputRecordCodec codec = new InputRecordCodec(plan);
    return encodeBlocks(fromMillis, toMillis).stream()
        .map(block -> (Block) codec.decodeRecord(block.bytes()))
        .toList();
  }

  ReadingBatch generateBatch(long sequence) {
    ReadingBatch batch = new ReadingBatch();
    source.fillBatch(0, sequence, batch);
    for (int row = 0; options.cyclic && row < batch.rowCount; row++) {
      batch.meterIds[row] =
          population.getMeterId((int) ((sequence * batch.rowCount + row) % options.meterCount));
      batch.feederIds[row] = Math.floorMod(batch.meterIds[row], options.feederCount);
      batch.districtIds[row] = batch.feederIds[row] % options.districtCount;
    }
    return batch;
  }

  private RowBatch convertBatch(ReadingBatch batch) {
    List<ColumnVector> columns =
        plan.source().columns().stream()
            .map(column -> new ColumnVector(column.type(), batch.rowCount))
            .toList();
    for (int row = 0; row < batch.rowCount; row++) {
      if (options.stringIds) {
        columns.get(0).appendValue(Population.formatMeterId(batch.meterIds[row]));
      } else {
        columns.get(0).appendLong(batch.meterIds[row]);
      }
      columns.get(1).appendLong(batch.feederIds[row]);
      columns.get(2).appendLong(batch.districtIds[row]);
      columns.get(3).appendLong(batch.timesMillis[row]);
      columns.get(4).appendLong(batch.energiesWh[row]);
    }
    return new RowBatch(plan.source(), columns, null);
  }
}
