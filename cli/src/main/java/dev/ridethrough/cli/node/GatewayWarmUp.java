package dev.ridethrough.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.RowBatch;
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
import dev.ridethrough.runtime.result.RenderedSegment;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Plans a job, encodes synthetic requests and renders a result, so that this code is loaded and
 * compiled before a gateway is ready. See {@code journal/cold-start.md}.
 */
final class GatewayWarmUp {
  private static final int ROW_COUNT = 10_000;
  private static final int GROUP_COUNT = 3_000;
  private static final int ROUND_COUNT = 3;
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
    return byteCount + renderResult(plan).length;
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

  private static byte[] renderResult(JobPlan plan) {
    List<WindowResult.Group> groups =
        IntStream.range(0, GROUP_COUNT)
            .mapToObj(index -> List.<Object>of(BigDecimal.valueOf(index)))
            .map(
                values ->
                    new WindowResult.Group(
                        values,
                        ResultStatus.EXACT,
                        List.of(new WindowResult.Row(values, List.of()))))
            .toList();
    WindowResult result =
        new WindowResult(0, TIME_MILLIS, TIME_MILLIS, ResultStatus.EXACT, null, groups);
    List<byte[]> records = new ResultRecordCodec(plan).encodeCandidate(result, 0);
    List<Long> offsets = LongStream.range(0, records.size()).boxed().toList();
    ServedResult served =
        new ServedResult(
            new QueryHandle(new UUID(0, 0), plan, 0),
            new ResultVersion(
                TIME_MILLIS, 0, ResultStatus.EXACT, TIME_MILLIS, TIME_MILLIS, offsets, 0),
            records);
    return RenderedSegment.renderSegment(served, records::get, null, false).json();
  }
}
