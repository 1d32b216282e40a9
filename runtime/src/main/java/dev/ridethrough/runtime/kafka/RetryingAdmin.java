package dev.ridethrough.runtime.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs admin calls with short deadlines. A client that was created beside a frozen broker can keep
 * timing out, so a timeout replaces the client.
 */
public final class RetryingAdmin implements AutoCloseable {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(2500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** A sequence of blocking admin requests that is safe to repeat. */
  @FunctionalInterface
  public interface AdminCall<T> {
    T runCall(Admin admin) throws ExecutionException, InterruptedException;
  }

  private final Map<String, Object> properties;
  private @Nullable Admin currentAdmin;
  private boolean closed;

  public RetryingAdmin(KafkaClientSettings settings) {
    properties = settings.createAdminProperties();
    long requestTimeoutMillis =
        Long.parseLong(String.valueOf(properties.get("request.timeout.ms")));
    properties.putIfAbsent(
        "default.api.timeout.ms", (int) Math.max(ATTEMPT_TIMEOUT.toMillis(), requestTimeoutMillis));
  }

  /** Runs {@code call} on a virtual thread. */
  public <T> CompletableFuture<T> submitCall(AdminCall<T> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          try {
            result.complete(runWithRetries(call));
          } catch (ExecutionException e) {
            result.completeExceptionally(e.getCause());
          } catch (InterruptedException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  private <T> T runWithRetries(AdminCall<T> call) throws ExecutionException, InterruptedException {
    long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
    while (true) {
      Admin admin = getAdmin();
      try {
        return call.runCall(admin);
      } catch (ExecutionException e) {
        if (e.getCause() instanceof TimeoutException) {
          discardAdmin(admin);
        }
        if (!isTransient(e) || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      } catch (IllegalStateException e) {
        // Another call has closed this client.
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  /** The replication factor is invalid while the brokers of a new cluster are still registering. */
  private static boolean isTransient(ExecutionException failure) {
    return failure.getCause() instanceof RetriableException
        || failure.getCause() instanceof InvalidReplicationFactorException
        || failure.getCause() instanceof IllegalStateException;
  }

  private synchronized Admin getAdmin() {
    if (closed) {
      throw new IllegalStateException("the admin client is closed");
    }
    if (currentAdmin == null) {
      currentAdmin = Admin.create(properties);
    }
    return currentAdmin;
  }

  private synchronized void discardAdmin(Admin admin) {
    if (currentAdmin == admin) {
      currentAdmin = null;
      Thread.startVirtualThread(() -> admin.close(ATTEMPT_TIMEOUT));
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (currentAdmin != null) {
      discardAdmin(currentAdmin);
    }
  }
}
