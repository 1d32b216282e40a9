package dev.ridethrough.benchmarks.support;

import dev.ridethrough.generator.Population;
import dev.ridethrough.verification.cluster.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Takes a share of some CPUs away from all other threads, as the host of a virtual machine does.
 *
 * <p>Time is divided into slots, and a real-time thread on each CPU spins through a random share of
 * them. All CPUs lose the same slots, because a thread cannot migrate away from a descheduled vCPU
 * either. It needs root or {@code CAP_SYS_NICE}.
 */
public final class StealTime implements AutoCloseable {
  private final long seed;
  private final long slotNanos;
  private volatile int percent;
  private volatile boolean closed;

  /** Starts at 0%. */
  public StealTime(CpuSet cpuSet, Duration slot, long seed) {
    this.seed = seed;
    slotNanos = slot.toNanos();
    for (int cpu : cpuSet.cpus()) {
      CompletableFuture<Path> threadPath = new CompletableFuture<>();
      Thread.ofPlatform()
          .daemon()
          .name("steal-" + cpu)
          .start(
              () -> {
                threadPath.completeAsync(StealTime::readThreadPath, Runnable::run);
                stealSlots();
              });
      String threadId = threadPath.join().getFileName().toString();
      Commands.runChecked("taskset", "--pid", "--cpu-list", Integer.toString(cpu), threadId);
      Commands.runChecked("chrt", "--fifo", "--pid", "1", threadId);
    }
  }

  public void setPercent(int newPercent) {
    percent = newPercent;
  }

  @Override
  public void close() {
    closed = true;
  }

  private void stealSlots() {
    while (!closed) {
      long nowNanos = System.nanoTime();
      long slotIndex = Math.floorDiv(nowNanos, slotNanos);
      if (Math.floorMod(Population.mixBits(seed + slotIndex), 100) >= percent) {
        LockSupport.parkNanos((slotIndex + 1) * slotNanos - nowNanos);
      }
    }
  }

  private static Path readThreadPath() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/thread-self"));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
