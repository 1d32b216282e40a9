package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import dev.ridethrough.core.block.AddedColumnReader;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.ReadBufferChain;
import io.helidon.http.HeaderName;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.Handler;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.annotation.JsonSerialize;

/** {@code POST /v1/jobs/{job}/records}. Parses and encodes on the request's thread. */
final class RecordsHandler implements Handler {
  private static final double BODY_POOL_SHARE = 0.25;
  private static final double ROW_POOL_SHARE = 0.45;
  private static final Duration PARSE_MEMORY_TIMEOUT = Duration.ofSeconds(3);

  /** The shortest text record is one character and a separator. */
  private static final int MIN_RECORD_BYTES = 2;

  /** A parsed value and its packed copy. */
  private static final int VALUE_BYTES = 12;

  /** A row's sort indexes, or its rejection. */
  private static final int ROW_BYTES = 40;

  private static final HeaderName PREFER = HeaderNames.create("Prefer");
  private static final Pattern SOURCE_COLUMNS = Pattern.compile("; ?source-columns=(\\d{1,9})");

  private static final Set<Status> MALFORMED_STATUSES =
      Set.of(
          Status.BAD_REQUEST_400,
          Status.REQUEST_ENTITY_TOO_LARGE_413,
          Status.UNSUPPORTED_MEDIA_TYPE_415);

  private record Target(
      UUID jobId, JobPlan plan, boolean isLive, boolean isNameReused, Optional<String> refusal) {}

  private record PreparedRequest(PreparedBatch batch, List<String> warnings) {}

  private record AcceptedBody(
      int accepted, @JsonInclude(Include.NON_EMPTY) List<String> warnings) {}

  private record RejectedBody(
      int accepted,
      @JsonSerialize(using = RejectionListSerializer.class)
          RejectionListSerializer.RejectionList rejected,
      @JsonInclude(Include.NON_EMPTY) List<String> warnings) {}

  private final IngestClient client;
  private final Function<String, JobState> jobFinder;
  private final IngestCounters counters;
  private final ProducerLeaseRenewer holds;
  private final ArrivalOrder arrivalOrder = new ArrivalOrder();

  // Two budgets, so that bodies that wait to be parsed cannot take the memory that parsing needs.
  private final MemoryBudget bodyBudget;
  private final MemoryBudget rowBudget;

  RecordsHandler(
      IngestClient client,
      Function<String, JobState> jobFinder,
      IngestCounters counters,
      ProducerLeaseRenewer holds,
      MemoryPool pool) {
    this.holds = holds;
    this.jobFinder = jobFinder;
    this.client = client;
    this.counters = counters;
    bodyBudget = new MemoryBudget(pool, "request bodies", BODY_POOL_SHARE);
    rowBudget = new MemoryBudget(pool, "parsed records", ROW_POOL_SHARE);
  }

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    ProducerHeaders producer = ProducerHeaderParser.parseHeaders(request.headers());
    Target target = resolveTarget(request, producer);
    ArrivalOrder.Turn turn =
        arrivalOrder.takeTurn(target.jobId, producer == null && !target.isLive);
    try (ProducerLeaseRenewer.Hold hold =
            holds.trackRequest(() -> renewProducer(target, producer));
        MemoryBudget.Reservation bodyMemory = bodyBudget.createReservation();
        MemoryBudget.Reservation rowMemory = rowBudget.createReservation()) {
      PreparedRequest prepared =
          prepareRequest(request, producer, target, turn, hold, bodyMemory, rowMemory);
      PreparedBatch batch = prepared.batch;
      if (batch.rows() == null) {
        // The body and the parsed rows are garbage by now; only the log records await the commit.
        bodyMemory.close();
        rowMemory.shrinkReservation(
            batch.sumRecordBytes()
                + (long) ROW_BYTES * (batch.blocks().size() + batch.reply().rejections().size()));
      }
      IngestReply reply = client.commitBatch(batch);
      counters.countReply(batch.admission(), reply);
      // A client that does not read its reply must not keep its hold.
      hold.close();
      sendReply(request, response, reply, prepared.warnings);
    } catch (ProblemException problem) {
      if (!target.plan.isHidden()) {
        counters.countProblem(problem.getStatus());
      }
      if (producer != null) {
        recordProblem(target, producer, problem.getStatus());
      }
      if (problem.getStatus().equals(Status.SERVICE_UNAVAILABLE_503)) {
        // Answers 404 instead if the job was deleted and its name is not in use again.
        client.resolveJob(target.plan.name());
      }
      throw problem;
    } finally {
      turn.endTurn();
    }
  }

  private PreparedRequest prepareRequest(
      ServerRequest request,
      @Nullable ProducerHeaders producer,
      Target target,
      ArrivalOrder.Turn turn,
      ProducerLeaseRenewer.Hold hold,
      MemoryBudget.Reservation bodyMemory,
      MemoryBudget.Reservation rowMemory) {
    byte[] body = readBody(request, target, hold, bodyMemory);
    BatchRequest batch = new BatchRequest(producer, Hashing.xxh3_64().hashBytesToLong(body));
    RowBatch rows = parseBody(getContentType(request), body, target, rowMemory);
    BatchExtent extent = BatchExtent.fromRows(rows);
    checkSourceColumns(getContentType(request), target.plan, extent);
    JobPrecondition.fromRequest(request).checkConnection(target.isNameReused);
    turn.awaitStart();
    Admission admission = client.admitBatch(target.jobId, target.plan, batch, extent);
    turn.endTurn();
    return new PreparedRequest(
        PreparedBatch.encodeBatch(admission, rows, null), rows.listWarnings());
  }

  private static void checkSourceColumns(String contentType, JobPlan plan, BatchExtent extent) {
    Matcher matcher = SOURCE_COLUMNS.matcher(contentType);
    if (matcher.find()
        && Integer.parseInt(matcher.group(1)) < plan.countReadColumns(extent.maxTimeMillis())) {
      throw new ProblemException(
          Status.PRECONDITION_FAILED_412,
          "the body has source-columns=%s, but an update has added a column"
              .formatted(matcher.group(1)));
    }
  }

  private Target resolveTarget(ServerRequest request, @Nullable ProducerHeaders producer) {
    String jobName = request.path().pathParameters().get("job");

    JobPrecondition precondition = JobPrecondition.fromRequest(request);
    while (true) {
      Optional<Target> target = findTarget(jobName, precondition, producer);
      if (target.isPresent()) {
        return target.get();
      }
      // This gateway may not have applied the submission of the expected job yet.
      precondition.checkJobId(jobFinder.apply(jobName));
    }
  }

  /** Returns nothing, and registers nothing, if the known job of that name has another ID. */
  private Optional<Target> findTarget(
      String jobName, JobPrecondition precondition, @Nullable ProducerHeaders producer) {
    boolean hasBody = precondition.request().content().hasEntity();
    return client.callService(
        (service, callback) -> {
          Function<JobState, Target> registration =
              job ->
                  new Target(
                      job.getId(),
                      job.getPlan(),
                      job.isLive(),
                      job.isNameReused(),
                      service.registerRequest(job.getId(), producer, hasBody));
          Consumer<JobState> jobHandler =
              job ->
                  callback.handleSuccess(
                      Optional.of(job).filter(precondition::matchesJob).map(registration));
          service.resolveJob(jobName, Callback.of(jobHandler, callback::handleFailure));
        });
  }

  private static String getContentType(ServerRequest request) {
    return request.headers().first(HeaderNames.CONTENT_TYPE).orElse("");
  }

  private byte[] readBody(
      ServerRequest request,
      Target target,
      ProducerLeaseRenewer.Hold hold,
      MemoryBudget.Reservation memory) {
    if (target.refusal.isPresent()) {
      throw new ProblemException(Status.TOO_MANY_REQUESTS_429, target.refusal.get());
    }
    if (!request.content().hasEntity()) {
      return new byte[0];
    }
    if (holds.isOverloaded()) {
      throw new ProblemException(
          Status.TOO_MANY_REQUESTS_429,
          "the gateway is overloaded: requests wait several seconds for a CPU");
    }
    byte[] body =
        BodyReader.readBody(
            () -> hold.watchBody(ReadBufferChain.openBody(request)),
            request.headers().contentLength(),
            memory);
    if (body.length > 0 && !BatchParser.supportsContentType(getContentType(request))) {
      throw new ProblemException(
          Status.UNSUPPORTED_MEDIA_TYPE_415,
          ("Content-Type=%s is not text/csv, application/x-ndjson, application/json or"
                  + " application/vnd.apache.arrow.stream")
              .formatted(getContentType(request)));
    }
    return body;
  }

  /** Reserves for the most rows that the body can hold, then for those that it does hold. */
  private static RowBatch parseBody(
      String contentType, byte[] body, Target target, MemoryBudget.Reservation memory) {
    JobPlan plan = target.plan;
    long rowBytes = (long) VALUE_BYTES * plan.countBatchColumns() + ROW_BYTES;
    memory.resizeReservation(body.length / MIN_RECORD_BYTES * rowBytes, PARSE_MEMORY_TIMEOUT);
    ExpansionMemory expansion = new ExpansionMemory(memory, body.length, PARSE_MEMORY_TIMEOUT);
    RowBatch rows;
    try {
      rows =
          body.length == 0
              ? RowBatch.fromRows(plan, List.of())
              : AddedColumnReader.readRows(
                  plan,
                  each -> BatchParser.parseBatch(contentType, body, each, expansion::reserveText));
    } catch (MalformedBatchException e) {
      throw new ProblemException(Status.BAD_REQUEST_400, String.valueOf(e.getMessage()));
    }
    long derivedBytes = (long) VALUE_BYTES * plan.derivedColumns().size() * rows.getRowCount();
    expansion.reserveColumns(rows.getRowCount() * rowBytes - derivedBytes, derivedBytes);
    new DerivedColumnEvaluator(plan).addDerivedColumns(rows, expansion::reserveText);
    return rows;
  }

  /** A refused producer keeps its hold. A malformed batch is answered, so it leaves no gap. */
  private void recordProblem(Target target, ProducerHeaders producer, Status status) {
    Long sequence = producer.sequence();
    if (status.equals(Status.TOO_MANY_REQUESTS_429) || status.equals(Status.REQUEST_TIMEOUT_408)) {
      renewProducer(target, producer);
    } else if (MALFORMED_STATUSES.contains(status) && sequence != null) {
      client.runService(service -> service.skipSequence(target.jobId, producer.id(), sequence));
    }
  }

  private void renewProducer(Target target, @Nullable ProducerHeaders producer) {
    if (producer != null) {
      client.submitAction(service -> service.renewProducer(target.jobId, producer.id()));
    }
  }

  private static void sendReply(
      ServerRequest request, ServerResponse response, IngestReply reply, List<String> warnings)
      throws IOException {
    if (reply.rejections().isEmpty()) {
      JsonResponses.sendJson(
          response, Status.OK_200, new AcceptedBody(reply.acceptedCount(), warnings));
      return;
    }
    boolean usesRanges =
        request.headers().values(PREFER).stream()
            .map(String::strip)
            .anyMatch("rejection-ranges"::equalsIgnoreCase);
    // Streamed, because the list of rejections can be much larger than the request.
    JsonResponses.streamJson(
        response,
        Status.create(422),
        new RejectedBody(
            reply.acceptedCount(),
            new RejectionListSerializer.RejectionList(reply.rejections(), usesRanges),
            warnings));
  }
}
