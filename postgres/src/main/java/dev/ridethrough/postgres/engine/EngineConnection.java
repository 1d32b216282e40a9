package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.PostgresException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One query's use of the {@link Engine}. Closing it frees the query's scans and memory. */
final class EngineConnection implements AutoCloseable {
  private static final long PERMIT_POLL_MILLIS = 25;

  /** About ten seconds. Planning, and one call of a function, cannot be interrupted. */
  private static final int MAX_INTERRUPT_COUNT = 400;

  /** Work in the engine. */
  interface Call<T> {
    T runCall() throws SQLException;
  }

  private static final ScopedValue<EngineConnection> CURRENT = ScopedValue.newInstance();

  private static final String FUNCTION_FAILURE_MESSAGE = Engine.NAME_PREFIX + "function_failure";

  final Map<Long, PartFunction.Chunk> partChunksByNumber = new HashMap<>();

  private final QueryPlan plan;
  private final long[] textLengths;
  private final Engine engine;
  private final Cancellation cancellation;
  private final Connection connection;

  private volatile boolean hasPermit;
  private int interruptCount;
  private long heldTextLength;
  private @Nullable RuntimeException functionFailure;
  private @Nullable RuntimeException scanFailure;

  EngineConnection(Engine engine, QueryPlan plan, Cancellation cancellation) {
    this.plan = plan;
    this.textLengths = new long[plan.functions().size()];
    this.engine = engine;
    this.cancellation = cancellation;
    try {
      connection = engine.root().duplicate();

    } catch (SQLException e) {
      throw PostgresException.fromCause(e);
    }
    engine.connections().add(this);
  }

  /** Returns the connection whose call of the engine has called back on this thread. */
  static EngineConnection getCurrent() {
    return CURRENT.get();
  }

  /** The statement is closed with this connection. */
  PreparedStatement prepareQuery() {
    return callEngine(() -> connection.prepareStatement(plan.sql()));
  }

  QueryPlan.Scan getScan(long number) {
    return plan.scans().get(Math.toIntExact(number - 1));
  }

  ScalarFunction.Implementation getFunction(long number) {
    return plan.functions().get(Math.toIntExact(number - 1));
  }

  long getMaxTextLength() {
    return engine.maxTextLength();
  }

  /**
   * Forgets the text of a function's previous chunk, and returns how much it may build now. The
   * engine's limit does not count the text in its vectors.
   */
  long releaseText(long functionNumber) {
    holdText(functionNumber, 0);
    return engine.maxTextLength() - heldTextLength;
  }

  void holdText(long functionNumber, long length) {
    int index = Math.toIntExact(functionNumber - 1);
    heldTextLength += length - textLengths[index];
    textLengths[index] = length;
  }

  /** The engine ignores such a failure while it plans, if it only tries to simplify a call. */
  RuntimeException recordFunctionFailure(RuntimeException failure) {
    functionFailure = failure;
    return new IllegalStateException(FUNCTION_FAILURE_MESSAGE);
  }

  /** The engine passes on only the text of an exception in a scan. */
  void recordFailure(RuntimeException failure) {
    scanFailure = failure;
  }

  <T> T callEngine(Call<T> call) {
    acquirePermit();
    try {
      T result = ScopedValue.where(CURRENT, this).call(call::runCall);
      // An interrupted or failed stream may look like a complete one.
      checkFailure();
      return result;
    } catch (SQLException e) {
      checkFailure();
      throw functionFailure != null
              && String.valueOf(e.getMessage()).contains(FUNCTION_FAILURE_MESSAGE)
          ? functionFailure
          : EngineErrors.convertError(e, plan.namesByAlias());
    } finally {
      releasePermit();
    }
  }

  /** Lets waiting queries run between the chunks of a long scan. */
  void yieldPermit() {
    if (engine.permits().hasQueuedThreads()) {
      releasePermit();
      acquirePermit();
    }
  }

  /** Runs on another thread. It repeats, since the start of a query clears an interrupt. */
  synchronized void interruptIfCanceled() {
    if (hasPermit && cancellation.findError() != null) {
      Interrupts.interruptQuery(connection);
      if (++interruptCount > MAX_INTERRUPT_COUNT) {
        System.out.println("ending, because a canceled query does not stop");
        Runtime.getRuntime().halt(1);
      }
    }
  }

  @Override
  public synchronized void close() {
    engine.connections().remove(this);

    try {
      connection.close();
    } catch (SQLException e) {
      throw PostgresException.fromCause(e);
    }
  }

  void checkFailure() {
    if (scanFailure != null) {
      throw scanFailure;
    }
    cancellation.checkCancellation();
  }

  private void acquirePermit() {
    try {
      do {
        cancellation.checkCancellation();
      } while (!engine.permits().tryAcquire(PERMIT_POLL_MILLIS, TimeUnit.MILLISECONDS));
      hasPermit = true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PostgresException.fromCause(e);
    }
  }

  private void releasePermit() {
    if (hasPermit) {
      hasPermit = false;
      engine.permits().release();
    }
  }
}
