package dev.ridethrough.benchmarks.formats;

import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.EncodedBlock;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.json.JsonMapper;

/** Times a request body's way to log records on one thread, in every format. */
@Command(name = "formats", description = "Parse and encode speed of one core, by input format.")
public final class FormatsBenchmark implements Callable<Integer> {
  private static final int BODY_COUNT = 16;
  private static final int WARM_UP_RUNS = 2;
  private static final int MEASURED_RUNS = 3;
  private static final long RUN_NANOS = 1_000_000_000;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  @Option(names = "--job-file", description = "The Gridwell job.")
  private Path jobFile = Path.of("examples/gridwell.yaml");

  @Option(names = "--rows", description = "Rows in a request.")
  private int rowsPerRequest = 10_000;

  @Override
  public Integer call() throws IOException {
    Map<String, List<Long>> rates = new TreeMap<>();
    for (boolean stringIds : new boolean[] {false, true}) {
      String yaml = Files.readString(jobFile);
      JobPlan plan =
          JobPlanner.planJob(
              stringIds ? yaml.replace("meter_id: BIGINT", "meter_id: VARCHAR") : yaml,
              new ClusterSize(3, 3));
      List<ReadingBatch> batches = generateBatches(stringIds);
      for (BatchFormat format : BatchFormat.values()) {
        List<byte[]> bodies =
            batches.stream()
                .map(batch -> format.encodeBatch(batch, ReadingSchema.fromStringIds(stringIds)))
                .toList();
        for (int index = 0; index < BODY_COUNT; index++) {
          checkValues(
              batches.get(index),
              BatchParser.parseBatch(format.getContentType(), bodies.get(index), plan),
              stringIds);
        }
        List<Long> runs = new ArrayList<>();
        while (runs.size() < WARM_UP_RUNS + MEASURED_RUNS) {
          runs.add(measureRate(plan, format, bodies));
        }
        rates.put(
            format.name().toLowerCase(Locale.ROOT) + (stringIds ? "_string_ids" : ""),
            runs.subList(WARM_UP_RUNS, runs.size()));
      }
    }
    System.out.println(new JsonMapper().writeValueAsString(Map.of("rows_per_cpu_second", rates)));
    return 0;
  }

  private List<ReadingBatch> generateBatches(boolean stringIds) {
    Population population =
        new Population(1, 9_000_000, 6_000, 200, ReadingSchema.fromStringIds(stringIds), 15);
    RateProfile rate = RateProfile.ofConstantRate(10.0 * rowsPerRequest);
    ReadingSource source = new ReadingSource(new Workload(population, rate, 1, START_MILLIS, 100));
    List<ReadingBatch> batches = Stream.generate(ReadingBatch::new).limit(BODY_COUNT).toList();
    IntStream.range(0, BODY_COUNT).forEach(index -> source.fillBatch(0, index, batches.get(index)));
    return batches;
  }

  private static void checkValues(ReadingBatch expected, RowBatch actual, boolean stringIds) {
    for (int row = 0; row < expected.rowCount; row++) {
      long meterId = expected.meterIds[row];
      List<Object> values =
          List.of(
              stringIds ? Population.formatMeterId(meterId) : meterId,
              (long) expected.feederIds[row],
              (long) expected.districtIds[row],
              expected.timesMillis[row],
              expected.energiesWh[row]);
      for (int column = 0; column < values.size(); column++) {
        if (actual.isRejected(row)
            || !values.get(column).equals(actual.getColumn(column).getValue(row))) {
          throw new IllegalStateException("row=%d differs in column=%d".formatted(row, column));
        }
      }
    }
  }

  /** Returns rows for each second of this thread's CPU time, which excludes garbage collection. */
  private static long measureRate(JobPlan plan, BatchFormat format, List<byte[]> bodies) {
    BlockEncoder encoder = new BlockEncoder(plan);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long rowCount = 0;
    for (int index = 0; THREADS.getCurrentThreadCpuTime() - startNanos < RUN_NANOS; index++) {
      RowBatch batch =
          BatchParser.parseBatch(format.getContentType(), bodies.get(index % BODY_COUNT), plan);
      rowCount +=
          encoder.encodeBlocks(batch, index, Long.MAX_VALUE).stream()
              .mapToInt(EncodedBlock::rowCount)
              .sum();
    }
    return Math.round(rowCount * 1e9 / (THREADS.getCurrentThreadCpuTime() - startNanos));
  }
}
