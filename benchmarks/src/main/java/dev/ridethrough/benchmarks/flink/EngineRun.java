package dev.ridethrough.benchmarks.flink;

import java.io.IOException;

/** New processes of one engine, on which one measurement may be taken. */
interface EngineRun extends AutoCloseable {
  /** Measures readings per CPU-second on a filled log of binary readings. */
  Measurement measureDrain() throws IOException, InterruptedException;

  /** Measures readings per CPU-second from JSON to results. */
  Measurement measureJson() throws IOException, InterruptedException;

  /** Measures the worst delay from a window's end to its result when one of four workers dies. */
  Measurement measureRecovery() throws IOException, InterruptedException;

  @Override
  void close();
}
