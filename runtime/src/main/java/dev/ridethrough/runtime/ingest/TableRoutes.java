package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.runtime.http.Authentication;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.result.ApiJson;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** {@code /v1/jobs/{job}/tables/{table}/rows}. Parses and encodes on the request's thread. */
final class TableRoutes {
  private static final String PATH = "/v1/jobs/{job}/tables/{table}/rows";
  private static final double BODY_POOL_SHARE = 0.15;
  private static final double ROW_POOL_SHARE = 0.3;
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(3);

  /** The shortest text record is one character and a separator. */
  private static final int MIN_RECORD_BYTES = 2;

  /** A parsed value and its packed copies. */
  private static final int VALUE_BYTES = 16;

  /** A row's partition, its indexes, and the stored columns that the table does not declare. */
  private static final int ROW_BYTES = 40;

  private record Target(UUID jobId, JobPlan plan, int tableIndex) {
    TablePlan getTable() {
      return plan.tables().get(tableIndex);
    }
  }

  private record ChangeBody(
      int accepted,
      @Nullable Instant effectiveAt,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

  private final IngestClient client;
  private final Function<String, JobState> jobFinder;
  private final MemoryBudget bodyBudget;
  private final MemoryBudget rowBudget;

  TableRoutes(IngestClient client, Function<String, JobState> jobFinder, MemoryPool pool) {
    this.client = client;
    this.jobFinder = jobFinder;
    bodyBudget = new MemoryBudget(pool, "table request bodies", BODY_POOL_SHARE);
    rowBudget = new MemoryBudget(pool, "parsed table rows", ROW_POOL_SHARE);
  }

  void addRoutes(Router router) {
    router
        .addRoute(HttpMethod.POST, PATH, this::changeRows)
        .addRoute(HttpMethod.GET, PATH, this::sendRow);
  }

  private void changeRows(ServerRequest request, ServerResponse response) {
    ProducerHeaders producer = ProducerHeaderParser.parseHeaders(request);
    boolean deletes = parseAction(request);
    Target target = resolveTarget(request);
    TableCommit.Part part = parsePart(request, producer, target);
    if (target.getTable().kafka() instanceof KafkaEndpoint kafka) {
      throw new ProblemException(
          HttpResponseStatus.CONFLICT,
          "table=%s follows the Kafka topic %s; write its rows there"
              .formatted(target.getTable().name(), kafka.topic()));
    }
    try (MemoryBudget.Reservation bodyMemory = bodyBudget.createReservation();
        MemoryBudget.Reservation rowMemory = rowBudget.createReservation()) {
      byte[] body =
          request.hasBody()
              ? BodyReader.readBody(request::openBody, request.findContentLength(), bodyMemory)
              : new byte[0];
      Authentication.getPrincipal(request).confirmToken();
      RowBatch rows =
          parseRows(request, body, InputSchema.fromTable(target.getTable(), deletes), rowMemory);
      List<ColumnVector> columns =
          IntStream.range(0, rows.getColumnCount()).mapToObj(rows::getColumn).toList();
      checkRows(rows);
      TableChange change =
          deletes
              ? TableChange.encodeDeletion(target.plan, target.tableIndex, columns.getFirst())
              : TableChange.encodeChange(target.plan, target.tableIndex, columns, _ -> false);
      long contentHash =
          Hashing.xxh3_64()
              .hashStream()
              .putInt(target.tableIndex)
              .putBoolean(deletes)
              .putBytes(body)
              .getAsLong();
      long effectiveMillis =
          client.<Long>callService(
              (service, callback) ->
                  service.callTables(
                      target.jobId,
                      callback,
                      tables ->
                          tables.commitChange(
                              new BatchRequest(producer, contentHash), change, part, callback)));
      JsonResponses.sendJson(
          response,
          part != null && part.isAtomic() && !part.isLast()
              ? HttpResponseStatus.ACCEPTED
              : HttpResponseStatus.OK,
          new ChangeBody(
              rows.getRowCount(),
              effectiveMillis == 0 ? null : Instant.ofEpochMilli(effectiveMillis),
              rows.listWarnings()));
    }
  }

  private void sendRow(ServerRequest request, ServerResponse response) {
    Target target = resolveTarget(request);
    TablePlan table = target.getTable();
    List<String> keyTexts = request.parseParameters().values().getOrDefault("key", List.of());
    if (keyTexts.size() != 1) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "the URL needs one parameter key=VALUE, with a value of " + table.getKeyColumn().name());
    }
    ColumnVector keys = parseKey(table, keyTexts.getFirst());
    Optional<List<@Nullable Object>> values =
        client.callService(
            (service, callback) ->
                service.callTables(
                    target.jobId,
                    callback,
                    tables -> tables.readRow(target.tableIndex, keys, callback)));
    if (values.isEmpty()) {
      throw new ProblemException(
          HttpResponseStatus.NOT_FOUND,
          "table=%s has no row with key=%s".formatted(table.name(), keyTexts.getFirst()));
    }
    Map<String, @Nullable Object> row = new LinkedHashMap<>();
    for (Column column : table.columns()) {
      row.put(column.name(), convertValue(column.type(), values.get().get(row.size())));
    }
    JsonResponses.sendJson(response, HttpResponseStatus.OK, row);
  }

  private Target resolveTarget(ServerRequest request) {
    JobState job = jobFinder.apply(request.getPathParameter("job"));
    JobPrecondition.fromRequest(request).checkJob(job);
    JobPlan plan = job.getPlan();
    String name = request.getPathParameter("table");
    int index = TablePlan.findIndex(plan.tables(), name);
    if (index < 0) {
      throw new ProblemException(
          HttpResponseStatus.NOT_FOUND,
          "job=%s has no table=%s; its tables are %s"
              .formatted(plan.name(), name, TablePlan.listNames(plan.tables())));
    }
    return new Target(job.getId(), plan, index);
  }

  /** Returns whether the request deletes. */
  private static boolean parseAction(ServerRequest request) {
    List<String> actions =
        request.parseParameters().values().getOrDefault("action", List.of("upsert"));
    if (!actions.equals(List.of("upsert")) && !actions.equals(List.of("delete"))) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "action=%s is not upsert or delete".formatted(String.join(",", actions)));
    }
    return actions.contains("delete");
  }

  /**
   * Returns null unless the request is a part of a load. With valid_from, a later part would
   * otherwise outrank a newer row of an earlier one, so the parts apply as one change.
   */
  private static TableCommit.@Nullable Part parsePart(
      ServerRequest request, @Nullable ProducerHeaders producer, Target target) {
    List<String> parts = request.parseParameters().values().get("part");
    if (parts == null) {
      return null;
    }
    if (!parts.equals(List.of("more")) && !parts.equals(List.of("last"))) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "part=%s is not more or last".formatted(String.join(",", parts)));
    }
    if (producer == null || producer.sequence() == null) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "a request with part needs the load's own Producer-Id, and a Producer-Sequence that"
              + " counts from 0");
    }
    long loadId =
        Hashing.xxh3_64()
            .hashStream()
            .putInt(target.tableIndex)
            .putString(producer.id())
            .getAsLong();
    return new TableCommit.Part(
        loadId,
        producer.sequence(),
        parts.contains("last"),
        target.getTable().validFromIndex() != null);
  }

  private static RowBatch parseRows(
      ServerRequest request, byte[] body, InputSchema schema, MemoryBudget.Reservation memory) {
    String contentType = Objects.requireNonNullElse(request.findHeader("Content-Type"), "");
    Optional<InputFormat> format =
        body.length == 0 ? Optional.of(InputFormat.NDJSON) : InputFormat.findFormat(contentType);
    if (format.isEmpty()) {
      throw new ProblemException(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "Content-Type=%s is not one of %s"
              .formatted(
                  contentType,
                  Arrays.stream(InputFormat.values()).map(InputFormat::getMediaType).toList()));
    }
    long rowBytes = (long) VALUE_BYTES * schema.source().columns().size() + ROW_BYTES;
    memory.resizeReservation(body.length / MIN_RECORD_BYTES * rowBytes, MEMORY_TIMEOUT);
    ExpansionMemory expansion = new ExpansionMemory(memory, body.length, MEMORY_TIMEOUT);
    try {
      RowBatch rows =
          BatchParser.parseBatch(
              format.get(),
              ByteBuffer.wrap(body),
              schema,
              expansion::reserveText,
              rowCount -> expansion.reserveRows(rowCount * rowBytes));
      expansion.reserveParsedRows(rows, rows.getRowCount() * rowBytes);
      return rows;
    } catch (MalformedBatchException cause) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST, String.valueOf(cause.getMessage()));
    }
  }

  private static void checkRows(RowBatch rows) {
    TableChange.rejectOversizedRows(rows);
    if (rows.getRejectedCount() > 0) {
      Rejection first = rows.listRejections().getFirst();
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "the row with index=%d is invalid, so nothing was stored: %s"
              .formatted(first.index(), first.message()));
    }
  }

  private static ColumnVector parseKey(TablePlan table, String text) {
    byte[] record = ApiJson.MAPPER.writeValueAsBytes(Map.of(table.getKeyColumn().name(), text));
    RowBatch rows =
        BatchParser.parseBatch(InputFormat.NDJSON, record, InputSchema.fromTable(table, true));
    if (rows.getRejectedCount() > 0) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "the key is invalid: " + rows.listRejections().getFirst().message());
    }
    return rows.getColumn(0);
  }

  private static @Nullable Object convertValue(ColumnType type, @Nullable Object value) {
    if (!(value instanceof Long stored)) {
      return value;
    }
    return type.kind() == ColumnType.Kind.TIMESTAMP
        ? Instant.ofEpochMilli(stored)
        : Values.decodeLong(stored, type);
  }
}
