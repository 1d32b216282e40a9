package dev.ridethrough.runtime.api;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.result.RecordLoader;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowDecoder;
import dev.ridethrough.runtime.security.AccessRight;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Opens reads and streams of a query's results, within the gateway's memory. See {@link
 * GatewayApi}.
 */
public final class ResultApi {
  public static final double STREAM_POOL_SHARE = 0.5;

  /** A cursor of rows holds a page's versions, two records of one version, and one fragment. */
  private static final RequestMemory ROW_MEMORY = new RequestMemory("row cursors", 0.25, 2 << 20);

  /**
   * What the protocol servers can afford.
   *
   * @param idleStreamBytes the memory of a stream that waits for its next version
   */
  public record StreamLimits(long idleStreamBytes, int maxStreamCount) {}

  private final AgentCaller caller;
  private final GatewayNode gateway;
  private final MemoryPool pool;
  private final RequestMemory streams;
  private final int maxStreamCount;
  private final RowDecoder rowDecoder;

  ResultApi(AgentCaller caller, GatewayNode gateway, MemoryPool pool, StreamLimits limits) {
    this.caller = caller;
    this.gateway = gateway;
    this.pool = pool;
    this.streams = new RequestMemory("result streams", STREAM_POOL_SHARE, limits.idleStreamBytes);
    this.maxStreamCount = limits.maxStreamCount;
    this.rowDecoder = new RowDecoder(pool);
  }

  /** Holds the memory of one page while {@code reader} runs, so it must also write its response. */
  public void runRead(
      Principal principal, String jobName, String queryName, Consumer<ResultRead> reader) {
    principal.checkJobRight(AccessRight.READ, jobName);
    try (MemoryPool.Reservation _ = ResultRead.MEMORY.reserveMemory(pool)) {
      reader.accept(new ResultRead(resolveQuery(principal, jobName, queryName)));
    }
  }

  /** Holds the memory of one stream while {@code subscriber} runs. */
  public void runStream(
      Principal principal, String jobName, String queryName, Consumer<ResultStream> subscriber) {
    principal.checkJobRight(AccessRight.READ, jobName);
    try (MemoryPool.Reservation _ = streams.reserveMemory(pool)) {
      if (getStreamCount() > maxStreamCount) {
        throw new ServingException(
            ErrorCode.RESOURCE_EXHAUSTED,
            "the gateway has its limit of %d result streams; use another gateway, or raise its limit of open files"
                .formatted(maxStreamCount));
      }
      subscriber.accept(new ResultStream(resolveQuery(principal, jobName, queryName)));
    }
  }

  /**
   * Returns the input of a {@code PayloadReader}, for a version that a read or stream has returned.
   */
  public IntFunction<byte[]> createRecordSource(ServedResult result) {
    return new RecordLoader(caller, gateway.getResultService(), result);
  }

  public ResultSource openSource(Principal principal) {
    principal.checkRight(AccessRight.READ);
    return new LocalResultSource(principal, caller, gateway, pool);
  }

  /** Holds the memory of one scan while {@code reader} runs. */
  public void runScan(
      Principal principal, QueryHandle query, RowSelection selection, Consumer<RowCursor> reader) {
    ResultSource source = openSource(principal);
    try (MemoryPool.Reservation _ = ROW_MEMORY.reserveMemory(pool)) {
      reader.accept(new RowScan(source, rowDecoder, query, selection, () -> {}));
    }
  }

  public int getStreamCount() {
    return streams.countRequests(pool);
  }

  private QueryContext resolveQuery(Principal principal, String jobName, String queryName) {
    long startNanos = System.nanoTime();
    Duration timeout = Duration.ofMillis(ResultService.BARRIER_TIMEOUT_MILLIS);
    QueryHandle query =
        caller.callAgent(timeout, callback -> gateway.findQuery(jobName, queryName, callback));
    long remainingMillis = timeout.minusNanos(System.nanoTime() - startNanos).toMillis();
    return new QueryContext(
        principal, caller, gateway.getResultService(), pool, query, remainingMillis);
  }
}
