package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.postgres.engine.Cancellation;
import dev.ridethrough.postgres.remote.EngineProtocol.Operation;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One session's access to the engine process, which it outlives. Not thread-safe. */
public final class EngineClient implements AutoCloseable {
  private static final long PERMIT_POLL_MILLIS = 25;

  /** Work on a connection. It runs again on a new one if the engine process ends. */
  interface Call<T> {
    T runCall(EngineChannel channel) throws IOException;
  }

  private final EngineProcess engine;
  private final UUID sourceKey;
  private final Cancellation cancellation;
  private @Nullable EngineChannel channel;
  private boolean hasRetryPermit;
  private long queryCount;

  public EngineClient(EngineProcess engine, UUID sourceKey, Cancellation cancellation) {
    this.engine = engine;
    this.sourceKey = sourceKey;
    this.cancellation = cancellation;
  }

  public List<Field> describeQuery(QueryRequest query) {
    return EngineProtocol.readFields(sendQuery(Operation.DESCRIBE_QUERY, query));
  }

  /** Returns the OID of the type that the context implies for each parameter; else that of text. */
  public List<Integer> inferParameterTypes(QueryRequest query) {
    ByteReader result = sendQuery(Operation.INFER_PARAMETER_TYPES, query);
    return result.readList(result::readVarInt);
  }

  public RemoteQuery openQuery(QueryRequest query) {
    return new RemoteQuery(this, ++queryCount, query);
  }

  @Override
  public void close() {
    if (channel != null) {
      channel.close();
    }
  }

  /** Repeats {@code call} once if the engine process ends, which another query may have caused. */
  <T> T callEngine(Call<T> call) {
    try {
      return call.runCall(ensureChannel());
    } catch (IOException _) {
      try {
        acquireRetryPermit();
        return call.runCall(ensureChannel());
      } catch (IOException _) {
        cancellation.checkCancellation();
        throw SqlState.OUT_OF_MEMORY.createError(
            "the gateway's engine process ended twice while it ran this statement, which probably"
                + " needs too much memory; aggregate after a join, or add a condition on"
                + " window_end");
      } finally {
        releaseRetryPermit();
      }
    }
  }

  /** A call does this before it waits for its client, which may be slow. */
  void releaseRetryPermit() {
    if (hasRetryPermit) {
      hasRetryPermit = false;
      engine.retryPermit.release();
    }
  }

  private ByteReader sendQuery(Operation operation, QueryRequest query) {
    ByteWriter request = EngineProtocol.writeQuery(operation.createRequest(), query);
    return callEngine(current -> current.sendCall(request));
  }

  private EngineChannel ensureChannel() throws IOException {
    cancellation.checkCancellation();
    if (channel == null || !channel.isOpen()) {
      close();
      try {
        channel = new EngineChannel(engine, cancellation);
      } catch (IOException e) {
        throw SqlState.UNAVAILABLE.createError(
            "the gateway cannot start its engine process: %s", e);
      }
      channel.sendCall(new ByteWriter().writeUuid(sourceKey));
    }
    return channel;
  }

  private void acquireRetryPermit() {
    try {
      do {
        cancellation.checkCancellation();
      } while (!engine.retryPermit.tryAcquire(PERMIT_POLL_MILLIS, TimeUnit.MILLISECONDS));
      hasRetryPermit = true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PostgresException.fromCause(e);
    }
  }
}
