package dev.ridethrough.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Batches records and delivers each exactly once, retrying across gateways. Thread-safe.
 *
 * <p>If a batch is refused as a whole or the retry timeout passes, the producer has failed: every
 * later call throws, and records since the last successful {@link #flushRecords} are counted at
 * most once.
 */
public final class Producer implements AutoCloseable {
  private static final String CONTENT_TYPE = "application/x-ndjson";

  private static final int INITIAL_IN_FLIGHT_LIMIT = 4;
  private static final long SLOW_BATCH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Ends {@link #close} if the listener's records are rejected every time. */
  private static final int MAX_LISTENER_FLUSH_COUNT = 10;

  /** Gateways forget a producer after 10 idle minutes. */
  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** Totals since the producer was created. */
  public record Totals(long acceptedCount, long rejectedCount) {}

  /** Reaches only the job that had the name when the producer was created. */
  private final RidethroughClient client;

  private final String job;
  private final String producerId;

  /** Ends each body, so that no batch equals one of an earlier producer with the same ID. */
  private final byte[] instanceMarker;

  private final int batchBytes;
  private final int maxInFlightBatches;
  private final Consumer<RejectedRecord> rejectionListener;
  private final ExecutorService senders;
  private final ScheduledExecutorService lingerTimer;
  private final ByteArrayOutputStream openBatch = new ByteArrayOutputStream();
  private final ThreadLocal<RecordEncoder> encoders = ThreadLocal.withInitial(RecordEncoder::new);

  /**
   * The listener's batch is in flight until it returns, so its thread must not wait for batches.
   */
  private final ThreadLocal<Boolean> isSenderThread = ThreadLocal.withInitial(() -> false);

  /** For each undelivered batch by sequence, the watermark before its first record was added. */
  private final TreeMap<Long, Optional<Instant>> watermarksBySequence = new TreeMap<>();

  private Optional<Instant> declaredWatermark = Optional.empty();
  private Optional<Instant> deliveredWatermark = Optional.empty();
  private Totals totals = new Totals(0, 0);
  private long openSequence;
  private int inFlightCount;
  private int inFlightLimit;
  private long responseNanos = System.nanoTime() - MAX_IDLE_NANOS;
  private boolean closed;
  private boolean hasCloseEnded;
  private @Nullable Throwable failure;

  Producer(RidethroughClient client, ProducerOptions options) {
    job = options.job;
    UUID instanceId = UUID.randomUUID();
    RidethroughClient jobClient = client.withJobId(client.resolveJobId(job));
    this.client =
        options.producerId == null ? jobClient : jobClient.withProducerInstance(instanceId);
    producerId = options.producerId == null ? "java-" + instanceId : options.producerId;
    instanceMarker = options.producerId == null ? new byte[0] : encodeMarker(instanceId);
    this.client.registerProducer(job, producerId, null);
    batchBytes = options.batchBytes;
    maxInFlightBatches = options.maxInFlightBatches;
    inFlightLimit = Math.min(INITIAL_IN_FLIGHT_LIMIT, maxInFlightBatches);
    rejectionListener = options.rejectionListener;
    ThreadFactory threadFactory = task -> new Thread(task, "ridethrough-producer");
    senders = Executors.newCachedThreadPool(threadFactory);
    lingerTimer = Executors.newSingleThreadScheduledExecutor(threadFactory);
    long lingerMillis = options.linger.toMillis();
    lingerTimer.scheduleWithFixedDelay(
        this::sendPendingWork, lingerMillis, lingerMillis, TimeUnit.MILLISECONDS);
  }

  /**
   * Adds a record: a map, or any object that Jackson writes as a JSON object with the job's column
   * names. Blocks while the in-flight limit is reached and the open batch is full.
   */
  public void sendRecord(Object record) {
    byte[] json = encoders.get().encodeRecord(record);
    ProducerOptions.checkRange("record bytes", json.length, ProducerOptions.MAX_BATCH_BYTES - 1);
    synchronized (this) {
      if (isSenderThread.get() && openBatch.size() >= batchBytes && failure == null) {
        sendOpenBatch();
      }
      waitUntil(() -> openBatch.size() < batchBytes);
      if (closed && !isSenderThread.get()) {
        throw new IllegalStateException("producerId=" + producerId + " is closed");
      }
      if (openBatch.size() == 0) {
        watermarksBySequence.put(openSequence, declaredWatermark);
      }
      openBatch.writeBytes(json);
      openBatch.write('\n');
      sendFullBatch();
    }
  }

  /**
   * Promises that no record added from now on is earlier than {@code watermark}. The gateway learns
   * of it once the records added before are delivered. Without this call, the gateway derives the
   * watermark from the records and the job's {@code watermark_delay}.
   */
  public synchronized void advanceWatermark(Instant watermark) {
    if (declaredWatermark.map(watermark::isAfter).orElse(true)) {
      declaredWatermark = Optional.of(watermark);
    }
  }

  /** Blocks until every record added before this call is acknowledged or reported as rejected. */
  public synchronized Totals flushRecords() {
    checkOutsideListener();
    long endSequence = openBatch.size() == 0 ? openSequence : openSequence + 1;
    waitUntil(() -> openSequence >= endSequence || canStartRequest());
    if (openSequence < endSequence) {
      sendOpenBatch();
    }
    waitUntil(() -> watermarksBySequence.headMap(endSequence).isEmpty());
    return totals;
  }

  /**
   * Delivers the remaining records and the watermark, then stops holding windows open. A repeated
   * call waits for the first, and throws if that has left records undelivered.
   */
  @Override
  public void close() {
    checkOutsideListener();
    synchronized (this) {
      if (closed) {
        waitUntil(() -> hasCloseEnded);
        return;
      }
      closed = true;
    }
    try {
      flushRecords();
      synchronized (this) {
        flushListenerRecords();
        waitUntil(() -> inFlightCount == 0);
        startHeartbeatIfDue();
        waitUntil(() -> inFlightCount == 0);
      }
      client.deleteProducer(job, producerId);
    } finally {
      finishClose();
      lingerTimer.shutdownNow();
      senders.shutdownNow();
    }
  }

  private synchronized void finishClose() {
    if (failure == null && !watermarksBySequence.isEmpty()) {
      failure = new IllegalStateException("close has ended with pending records");
    }
    hasCloseEnded = true;
    notifyAll();
  }

  /** Delivers the records that the listener has added during a flush. */
  private void flushListenerRecords() {
    for (int flushCount = 0; !watermarksBySequence.isEmpty(); flushCount++) {
      if (flushCount == MAX_LISTENER_FLUSH_COUNT) {
        throw new ClientException(
            "the rejection listener still sends records after flushCount=" + flushCount,
            null,
            null);
      }
      flushRecords();
    }
  }

  private void checkOutsideListener() {
    if (isSenderThread.get()) {
      throw new IllegalStateException("a rejection listener cannot flush or close its producer");
    }
  }

  /**
   * Returns a blank line of spaces and tabs. A gateway of any release skips it, and takes it as
   * part of the batch's identity; a header would give one batch two identities during an upgrade.
   */
  private static byte[] encodeMarker(UUID instanceId) {
    String bits = Long.toBinaryString(instanceId.getLeastSignificantBits());
    return (bits.replace('0', ' ').replace('1', '\t') + "\n").getBytes(UTF_8);
  }

  private synchronized void sendPendingWork() {
    if (failure != null || closed || !canStartRequest()) {
      return;
    }
    if (openBatch.size() > 0) {
      sendOpenBatch();
    } else if (inFlightCount == 0) {
      startHeartbeatIfDue();
    }
  }

  /**
   * A gateway that does not know this producer cannot tell that a batch has overtaken another. So
   * without a declared watermark, a batch is sent alone until one has been completed recently.
   */
  private boolean canStartRequest() {
    boolean isKnown =
        declaredWatermark.isPresent() || System.nanoTime() - responseNanos < MAX_IDLE_NANOS;
    return inFlightCount < (isKnown ? inFlightLimit : 1);
  }

  private void sendFullBatch() {
    if (openBatch.size() >= batchBytes && canStartRequest() && failure == null) {
      sendOpenBatch();
    }
  }

  private void sendOpenBatch() {
    openBatch.writeBytes(instanceMarker);
    long sequence = openSequence++;
    Optional<Instant> watermark = findWatermark(sequence);
    EncodedBatch batch =
        new EncodedBatch(
            producerId, sequence, watermark.orElse(null), CONTENT_TYPE, openBatch.toByteArray());
    openBatch.reset();
    startRequest(watermark, () -> deliverBatch(batch));
    notifyAll();
  }

  /** Returns the watermark of the undelivered records outside batch {@code sequence}. */
  private synchronized Optional<Instant> findWatermark(long sequence) {
    return watermarksBySequence.entrySet().stream()
        .filter(entry -> entry.getKey() != sequence)
        .findFirst()
        .map(Map.Entry::getValue)
        .orElse(declaredWatermark);
  }

  /** Requires that no record is undelivered. */
  private void startHeartbeatIfDue() {
    if (!declaredWatermark.equals(deliveredWatermark)) {
      Instant watermark = declaredWatermark.orElseThrow();
      startRequest(declaredWatermark, () -> client.sendHeartbeat(job, producerId, watermark));
    }
  }

  private void startRequest(Optional<Instant> watermark, Runnable request) {
    inFlightCount++;
    senders.execute(
        () -> {
          isSenderThread.set(true);
          try {
            request.run();
            finishRequest(watermark, null);
          } catch (Throwable cause) {
            // A listener in another JVM language can throw a checked exception.
            finishRequest(watermark, cause);
          }
        });
  }

  private void deliverBatch(EncodedBatch batch) {
    long startNanos = System.nanoTime();
    BatchReply reply =
        client.sendBatch(job, batch, () -> findWatermark(batch.sequence()).orElse(null));
    updateInFlightLimit(batch, System.nanoTime() - startNanos);
    if (!reply.rejections().isEmpty()) {
      String[] records = new String(batch.body(), UTF_8).split("\n");
      for (BatchReply.Rejection rejection : reply.rejections()) {
        rejectionListener.accept(
            new RejectedRecord(
                records[rejection.index()], rejection.reason(), rejection.message()));
      }
    }
    synchronized (this) {
      responseNanos = System.nanoTime();
      watermarksBySequence.remove(batch.sequence());
      totals =
          new Totals(
              totals.acceptedCount() + reply.acceptedCount(),
              totals.rejectedCount() + reply.rejections().size());
    }
  }

  /**
   * A group commit takes about 100 ms, so throughput is proportional to the bytes in flight. But
   * concurrent uploads share the link, and on a slow one many would all exceed their timeout. So
   * only a full batch that is completed quickly raises the limit. See journal/java-client.md.
   */
  private synchronized void updateInFlightLimit(EncodedBatch batch, long latencyNanos) {
    if (latencyNanos >= SLOW_BATCH_NANOS) {
      inFlightLimit = Math.max(inFlightLimit - 1, Math.min(inFlightLimit, INITIAL_IN_FLIGHT_LIMIT));
    } else if (batch.body().length >= batchBytes) {
      inFlightLimit = Math.min(inFlightLimit + 1, maxInFlightBatches);
    }
  }

  private synchronized void finishRequest(Optional<Instant> watermark, @Nullable Throwable error) {
    inFlightCount--;
    if (error == null) {
      deliveredWatermark = watermark;
    } else if (failure == null) {
      failure = error;
    }
    sendFullBatch();
    notifyAll();
  }

  /** Waits on this object's monitor, and throws if the producer has failed. */
  private void waitUntil(BooleanSupplier condition) {
    try {
      while (failure == null && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException cause) {
      throw ClientException.fromInterrupt(cause);
    }
    if (failure != null) {
      throw new ClientException("the producer has failed: " + failure.getMessage(), null, failure);
    }
  }
}
