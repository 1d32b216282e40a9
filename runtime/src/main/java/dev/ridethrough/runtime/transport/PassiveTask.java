package dev.ridethrough.runtime.transport;

/** A task after which the event loop need not run a step of its agent. */
public record PassiveTask(Runnable task) implements Runnable {
  @Override
  public void run() {
    task.run();
  }
}
