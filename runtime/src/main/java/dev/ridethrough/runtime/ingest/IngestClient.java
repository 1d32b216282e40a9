package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.SourceAdvance;
import dev.ridethrough.gateway.ingest.IngestService;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.node.NodeRuntime;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Blocking calls to the {@link IngestService} on the event loop. Failures are problems. */
final class IngestClient {
  /** The service bounds each of its steps; this only guards against a stalled event loop. */
  private static final long TIMEOUT_SECONDS = 120;

  /** A timed wait would wake the JDK's timer thread twice for each call. */
  private static final Map<CompletableFuture<?>, Long> DEADLINE_NANOS = new ConcurrentHashMap<>();

  static {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("ingest-timeouts").daemon().factory())
        .scheduleWithFixedDelay(IngestClient::failExpiredCalls, 5, 5, TimeUnit.SECONDS);
  }

  private final NodeRuntime runtime;
  private final IngestService service;

  IngestClient(NodeRuntime runtime, IngestService service) {
    this.runtime = runtime;
    this.service = service;
  }

  <T> T callService(BiConsumer<IngestService, Callback<T>> call) {
    CompletableFuture<T> outcome = runtime.callAsync(callback -> call.accept(service, callback));
    DEADLINE_NANOS.put(outcome, System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS));
    try {
      return outcome.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SourceAdvance.ConflictException conflict) {
        throw conflict;
      }
      throw convertFailure(Objects.requireNonNullElse(e.getCause(), e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw convertFailure(e);
    } finally {
      DEADLINE_NANOS.remove(outcome);
    }
  }

  private static void failExpiredCalls() {
    DEADLINE_NANOS.forEach(
        (outcome, deadlineNanos) -> {
          if (System.nanoTime() - deadlineNanos >= 0) {
            outcome.completeExceptionally(
                new TimeoutException("no response within %d s".formatted(TIMEOUT_SECONDS)));
          }
        });
  }

  <T> T readService(Function<IngestService, T> reader) {
    return callService((service, callback) -> callback.handleSuccess(reader.apply(service)));
  }

  void runService(Consumer<IngestService> action) {
    readService(
        service -> {
          action.accept(service);
          return true;
        });
  }

  /** Returns without waiting for {@code action}. */
  void submitAction(Consumer<IngestService> action) {
    var _ =
        runtime.supplyAsync(
            () -> {
              action.accept(service);
              return true;
            });
  }

  /** Only the job's ID and plan may be read outside the event loop. */
  JobState resolveJob(String name) {
    return callService((service, callback) -> service.resolveJob(name, callback));
  }

  Admission admitBatch(UUID jobId, JobPlan plan, BatchRequest request, BatchExtent extent) {
    return callService(
        (service, callback) -> service.admitBatch(jobId, plan, request, extent, callback));
  }

  Optional<JobPlan> readFirstPlan(UUID jobId, BatchRequest request) {
    return callService((service, callback) -> service.readFirstPlan(jobId, request, callback));
  }

  IngestReply commitBatch(PreparedBatch batch) {
    return this.<Supplier<IngestReply>>callService(
            (service, callback) -> service.commitBatch(batch, callback))
        .get();
  }

  private static ProblemException convertFailure(Throwable cause) {
    if (cause instanceof IngestRefusedException refusal) {
      return new ProblemException(
          switch (refusal.getReason()) {
            case RESPONSE_UNAVAILABLE, TABLE_FULL -> HttpResponseStatus.CONFLICT;
            case TOO_MANY_WINDOWS -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case JOB_NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case OVERLOADED, JOB_UPDATED -> HttpResponseStatus.TOO_MANY_REQUESTS;
          },
          String.valueOf(refusal.getMessage()));
    }
    return new ProblemException(
        HttpResponseStatus.SERVICE_UNAVAILABLE,
        ("the outcome is unknown (%s); send the request again with the same headers, which"
                + " counts it once if they include Producer-Sequence")
            .formatted(Objects.requireNonNullElse(cause.getMessage(), cause.toString())));
  }
}
