package dev.ridethrough.postgres;

import java.util.List;

/**
 * What all queries of a gateway share.
 *
 * @param memoryBytes the limit of the engine, and also of the heap of each child process
 * @param runningQueryCount the queries that use a core at the same time
 */
public record QueryLimits(long memoryBytes, int runningQueryCount) {
  /** The JVM's code and threads, and the engine's library. */
  private static final long BASE_RESIDENT_BYTES = 384 << 20;

  /** Gives queries half of the size of this process's heap, and a quarter of the cores. */
  public static QueryLimits fromRuntime() {
    Runtime runtime = Runtime.getRuntime();
    return new QueryLimits(
        Math.clamp(runtime.maxMemory() / 2 & -(1 << 20), 128 << 20, 1 << 30),
        Math.clamp(runtime.availableProcessors() / 4, 1, 4));
  }

  static QueryLimits parseArguments(String[] arguments) {
    return new QueryLimits(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]));
  }

  List<String> formatArguments() {
    return List.of(Long.toString(memoryBytes), Integer.toString(runningQueryCount));
  }

  /** Also covers memory that the engine does not account for, such as the text in its vectors. */
  long computeMaxResidentBytes() {
    return BASE_RESIDENT_BYTES + 3 * memoryBytes;
  }
}
