package dev.ridethrough.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.ResultRecordCodec;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.Population;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.runtime.result.KeyFilter;
import dev.ridethrough.runtime.result.ResultStreamer;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Plans a job, encodes synthetic requests and renders results, so that this code is loaded and
 * compiled before a gateway is ready. See {@code journal/cold-start.md}.
 */
final class GatewayWarmUp {
  private static final int ROW_COUNT = 10_000;
  private static final int GROUP_COUNT = 3_000;
  private static final int ROUND_COUNT = 3;

  /** Enough for the optimizing compiler, which live results would reach only after minutes. */
  private static final int RESULT_COUNT = 24;

  private static final int RANKING_QUERY_INDEX = 2;
  private static final int RANKING_ROW_COUNT = 20;
  private static final long TIME_MILLIS = 1_700_000_000_000L;

  private GatewayWarmUp() {}

  /** Returns the size of all output, which is discarded. */
  static long runWarmUp() {
    JobPlan plan = planJob();
    ReadingBatch readings = createReadings();
    long byteCount = 0;
    for (BatchFormat format : List.of(BatchFormat.ARROW, BatchFormat.CSV, BatchFormat.NDJSON)) {
      byte[] body = format.encodeBatch(readings, ReadingSchema.INTEGER_IDS);
      for (int round = 0; round < ROUND_COUNT; round++) {
        RowBatch rows = BatchParser.parseBatch(format.getContentType(), body, plan);
        byteCount +=
            new BlockEncoder(plan)
                .encodeBlocks(rows, round, Long.MAX_VALUE).stream()
                    .mapToLong(block -> block.bytes().length)
                    .sum();
      }
    }
    return byteCount + renderResults(plan);
  }

  static JobPlan planJob() {
    try (InputStream input = GatewayWarmUp.class.getResourceAsStream("warm-up.yaml")) {
      return JobPlanner.planJob(new String(input.readAllBytes(), UTF_8), new ClusterSize(3, 3));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ReadingBatch createReadings() {
    Population population =
        new Population(1, ROW_COUNT, GROUP_COUNT, 1, ReadingSchema.INTEGER_IDS, 15);
    RateProfile rate = RateProfile.ofConstantRate(ROW_COUNT);
    ReadingBatch readings = new ReadingBatch();
    new ReadingSource(new Workload(population, rate, 1, TIME_MILLIS, 1_000))
        .fillBatch(0, 0, readings);
    return readings;
  }

  /** The last results have a key filter. */
  private static long renderResults(JobPlan plan) {
    ResultStreamer streamer =
        new ResultStreamer(new MemoryPool(1 << 20), result -> result.records()::get);
    List<byte[]> sums = encodeResult(plan, 0, 1);
    List<byte[]> rankings = encodeResult(plan, RANKING_QUERY_INDEX, RANKING_ROW_COUNT);
    KeyFilter filter = new KeyFilter(Map.of(0, List.of(BigDecimal.valueOf(GROUP_COUNT / 2))));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    long byteCount = 0;
    for (int version = 0; version < RESULT_COUNT; version++) {
      List<byte[]> records = version % 2 == 0 ? sums : rankings;
      List<Long> offsets = LongStream.range(0, records.size()).boxed().toList();
      ServedResult result =
          new ServedResult(
              new QueryHandle(new UUID(0, 0), plan, version % 2 * RANKING_QUERY_INDEX),
              new ResultVersion(
                  TIME_MILLIS, version, ResultStatus.EXACT, TIME_MILLIS, TIME_MILLIS, offsets, 0),
              records);
      try {
        streamer.writeResult(
            output, result, version < RESULT_COUNT * 3 / 4 ? KeyFilter.ALL_KEYS : filter);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      byteCount += output.size();
      output.reset();
    }
    return byteCount;
  }

  /** The values have every length, so that the compiled code has all their branches. */
  private static List<byte[]> encodeResult(JobPlan plan, int queryIndex, int rowCount) {
    SplittableRandom random = new SplittableRandom(queryIndex);
    int valueCount = plan.queries().get(queryIndex).resultSchema().rowColumns().size();
    Supplier<Object> values = () -> BigDecimal.valueOf(random.nextLong() >> random.nextInt(64));
    Supplier<WindowResult.Row> rows =
        () -> new WindowResult.Row(Stream.generate(values).limit(valueCount).toList(), List.of());
    List<WindowResult.Group> groups =
        IntStream.range(0, GROUP_COUNT / rowCount)
            .mapToObj(
                index ->
                    new WindowResult.Group(
                        List.of(BigDecimal.valueOf(index)),
                        ResultStatus.EXACT,
                        Stream.generate(rows).limit(rowCount).toList()))
            .toList();
    return new ResultRecordCodec(plan)
        .encodeCandidate(
            new WindowResult(
                queryIndex, TIME_MILLIS, TIME_MILLIS, ResultStatus.EXACT, null, groups),
            0);
  }
}
