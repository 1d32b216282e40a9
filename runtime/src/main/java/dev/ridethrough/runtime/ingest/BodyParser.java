package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.AddedColumnReader;
import dev.ridethrough.core.block.BlockEncoder;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the body of one request, within the request's reservation of memory. */
final class BodyParser {
  private static final Duration PARSE_MEMORY_TIMEOUT = Duration.ofSeconds(3);

  /** A column and its old array, while it grows. */
  private static final int GROWTH_FACTOR = 2;

  private static final Pattern SOURCE_COLUMNS = Pattern.compile("; ?source-columns=(\\d{1,9})");
  private static final InputSchemaCache SCHEMAS = new InputSchemaCache();

  private final String contentType;
  private final ByteBuffer body;
  private final MemoryBudget.Reservation memory;

  BodyParser(String contentType, ByteBuffer body, MemoryBudget.Reservation memory) {
    this.contentType = contentType;
    this.body = body;
    this.memory = memory;
  }

  /** Reserves for the most rows that the body can hold, then for those that it does hold. */
  RowBatch parseRows(JobPlan plan) {
    long rowBytes = BatchMemoryEstimator.computeRowBytes(plan);
    // The caller has refused any other type, unless the body is empty.
    InputFormat format = InputFormat.findFormat(contentType).orElse(InputFormat.NDJSON);
    long maxRowCount = BatchParser.countMaxRows(format, body);
    memory.resizeReservation(
        GROWTH_FACTOR * (body.limit() + maxRowCount * rowBytes), PARSE_MEMORY_TIMEOUT);
    ExpansionMemory expansion = new ExpansionMemory(memory, body.limit(), PARSE_MEMORY_TIMEOUT);
    RowBatch rows;
    try {
      rows =
          body.limit() == 0
              ? RowBatch.fromRows(plan, List.of())
              : AddedColumnReader.readRows(plan, createParser(format, rowBytes, expansion));
    } catch (MalformedBatchException e) {
      throw new ProblemException(HttpResponseStatus.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
    expansion.reserveParsedRows(
        rows, BatchMemoryEstimator.estimateBytes(plan, rows, memory.getMaxBytes()));
    if (!plan.derivedColumns().isEmpty()) {
      ExpressionExecutor.runComputation(
          rows.getRowCount(),
          () -> new DerivedColumnEvaluator(plan).addDerivedColumns(rows, expansion::reserveText));
    }
    new BlockEncoder(plan).rejectOversizedRows(rows);
    checkSourceColumns(plan, rows);
    return rows;
  }

  /** The rows of earlier calls count twice, because the reader compares and combines them. */
  private Function<JobPlan, RowBatch> createParser(
      InputFormat format, long rowBytes, ExpansionMemory expansion) {
    long[] earlierBytes = {0};
    return plan -> {
      RowBatch rows =
          BatchParser.parseBatch(
              format,
              body,
              SCHEMAS.getSchema(plan),
              expansion::reserveText,
              rowCount -> expansion.reserveRows(earlierBytes[0] + rowCount * rowBytes));
      earlierBytes[0] += 2 * (rows.getRowCount() * rowBytes + rows.sumTextBytes());
      return rows;
    };
  }

  private void checkSourceColumns(JobPlan plan, RowBatch rows) {
    Matcher matcher = SOURCE_COLUMNS.matcher(contentType);
    if (matcher.find()
        && Integer.parseInt(matcher.group(1))
            < plan.countReadColumns(BatchExtent.fromRows(rows).maxTimeMillis())) {
      throw new ProblemException(
          HttpResponseStatus.PRECONDITION_FAILED,
          "the body has source-columns=%s, but an update has added a column"
              .formatted(matcher.group(1)));
    }
  }
}
