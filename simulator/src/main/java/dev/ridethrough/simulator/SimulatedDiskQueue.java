package dev.ridethrough.simulator;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * Runs operations on a {@link SimulatedDisk}, as the view of it that they receive. A sync completes
 * before the operation's next modification, or else when the operation's latency has passed.
 */
final class SimulatedDiskQueue implements DiskQueue, Disk {
  private final Scheduler scheduler;
  private final SimulatedDisk disk;
  private final Executor eventLoop;
  private final BooleanSupplier isAlive;
  private final Queue<Runnable> operations = new ArrayDeque<>();
  private final List<Runnable> pendingSyncs = new ArrayList<>();

  SimulatedDiskQueue(
      Scheduler scheduler, SimulatedDisk disk, Executor eventLoop, BooleanSupplier isAlive) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.isAlive = isAlive;
  }

  @Override
  public <T> void submitOperation(Operation<T> operation, Callback<T> callback) {
    operations.add(
        () -> {
          if (isAlive.getAsBoolean()) {
            Runnable completion = runOperation(operation, callback);
            scheduler.scheduleMicros(disk.drawLatencyMicros(), () -> finishOperation(completion));
          }
        });
    if (operations.size() == 1) {
      scheduler.scheduleMicros(0, operations.element());
    }
  }

  private <T> Runnable runOperation(Operation<T> operation, Callback<T> callback) {
    try {
      T value = operation.runOn(this);
      return () -> callback.handleSuccess(value);
    } catch (IOException | RuntimeException cause) {
      return () -> callback.handleFailure(cause);
    }
  }

  private void finishOperation(Runnable completion) {
    if (isAlive.getAsBoolean()) {
      completeSyncs();
      operations.remove();
      if (!operations.isEmpty()) {
        scheduler.scheduleMicros(0, operations.element());
      }
      eventLoop.execute(completion);
    }
  }

  private void completeSyncs() {
    pendingSyncs.forEach(Runnable::run);
    pendingSyncs.clear();
  }

  @Override
  public List<String> listFiles() {
    return disk.listFiles();
  }

  @Override
  public long getFileSize(String name) throws IOException {
    return disk.getFileSize(name);
  }

  @Override
  public void readBytes(String name, long position, ByteBuffer target) throws IOException {
    disk.readBytes(name, position, target);
  }

  @Override
  public void writeBytes(String name, long position, ByteBuffer source) throws IOException {
    completeSyncs();
    disk.writeBytes(name, position, source);
  }

  @Override
  public void syncFile(String name) throws IOException {
    pendingSyncs.add(disk.prepareSync(name));
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    completeSyncs();
    disk.renameFile(name, newName);
  }

  @Override
  public void deleteFile(String name) {
    completeSyncs();
    disk.deleteFile(name);
  }

  @Override
  public long getUsableBytes() {
    return disk.getUsableBytes();
  }
}
