package dev.ridethrough.generator;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the producers of a workload, one thread each, and paces their batches. */
public final class LoadGenerator implements Load {
  private interface Task {
    void runTask() throws InterruptedException;
  }

  /** Per producer. Covers a stall of 1.6 s at the default batch interval without falling behind. */
  private static final int MAX_IN_FLIGHT_COUNT = 16;

  /** In a backfill, how many batches a producer may be ahead of the slowest one. */
  private static final int MAX_LEAD_COUNT = 32;

  private static final long BACKFILL_AGE_MILLIS = 60_000;

  private final ReadingSource source;
  private final Workload workload;
  private final double speed;
  private final Consumer<BatchOutcome> listener;
  private final List<Producer> producers;
  private final @Nullable TopologyWriter topology;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("producer-", 0).factory());
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private volatile long batchCount = Long.MAX_VALUE;

  /** {@code listener} is called from many threads. */
  public LoadGenerator(ReadingSource source, Delivery delivery, Consumer<BatchOutcome> listener) {
    this.source = source;
    this.listener = listener;
    workload = source.getWorkload();
    speed = delivery.speed();
    topology =
        workload.population().schema() == ReadingSchema.TOPOLOGY && delivery.shardIndex() == 0
            ? new TopologyWriter(source, delivery)
            : null;
    producers =
        IntStream.range(0, workload.producerCount())
            .filter(delivery::includesProducer)
            .mapToObj(index -> new Producer(workload, delivery, index))
            .toList();
  }

  @Override
  public void setEndTime(long endMillis) {
    batchCount = workload.countBatchesBefore(endMillis);
  }

  @Override
  public CompletableFuture<Void> startProducers() {
    AtomicInteger runningCount = new AtomicInteger(producers.size());
    submitTask(
        () -> {
          // All producers hold the first window before any of them can close it.
          for (Producer producer : producers) {
            producer.sendHeartbeat(workload.startMillis());
          }
          if (topology instanceof TopologyWriter writer) {
            writer.sendInitialMoves(
                batchCount == Long.MAX_VALUE
                    ? Long.MAX_VALUE
                    : workload.getIntervalStartMillis(batchCount));
            submitTask(() -> writer.sendChanges(completion::isDone));
          }
          long originMillis = Math.max(System.currentTimeMillis(), workload.startMillis());
          for (Producer producer : producers) {
            submitTask(
                () -> {
                  runProducer(producer, originMillis);
                  if (runningCount.decrementAndGet() == 0) {
                    completion.complete(null);
                  }
                });
          }
        });
    return producers.isEmpty() ? CompletableFuture.completedFuture(null) : completion;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void runProducer(Producer producer, long originMillis) throws InterruptedException {
    Semaphore inFlightPermits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    ReadingBatch batch = new ReadingBatch();
    while (producer.getNextSequence() < batchCount) {
      long sequence = producer.getNextSequence();
      source.fillBatch(producer.getIndex(), sequence, batch);
      byte[] body = producer.encodeBatch(batch);
      int rowCount = batch.rowCount;
      waitUntilDue(producer, sequence, originMillis);
      inFlightPermits.acquire();
      producer.openNextSequence();
      submitTask(
          () -> {
            producer.sendBatch(sequence, body, rowCount, listener);
            inFlightPermits.release();
          });
    }
    inFlightPermits.acquire(MAX_IN_FLIGHT_COUNT);
    long endMillis = workload.getIntervalStartMillis(batchCount);
    producer.sendHeartbeat(endMillis);
    // In a backfill no clock closes the last window, so the final watermark must stay in effect.
    if (!isBackfill(endMillis)) {
      producer.unregisterProducer();
    }
  }

  /** Returns whether the time is too old for the clock to close its windows. */
  public static boolean isBackfill(long timeMillis) {
    return timeMillis < System.currentTimeMillis() - BACKFILL_AGE_MILLIS;
  }

  private void waitUntilDue(Producer producer, long sequence, long originMillis)
      throws InterruptedException {
    long endMillis = workload.getIntervalStartMillis(sequence + 1);
    long dueMillis = endMillis + producer.getDelayMillis(sequence);
    if (isBackfill(endMillis)) {
      dueMillis = originMillis + (long) ((endMillis - workload.startMillis()) / speed);
      while (producers.stream()
          .anyMatch(other -> other.getNextSequence() < sequence - MAX_LEAD_COUNT)) {
        Thread.sleep(5);
      }
    }
    Thread.sleep(Math.max(0, dueMillis - System.currentTimeMillis()));
  }

  private void submitTask(Task task) {
    executor.execute(
        () -> {
          try {
            task.runTask();
          } catch (InterruptedException | RuntimeException | OutOfMemoryError failure) {
            completion.completeExceptionally(failure);
          }
        });
  }
}
