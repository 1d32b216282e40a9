package dev.ridethrough.cli.node;

import picocli.CommandLine.ExitCode;

/** Keeps a command from returning, which would end the process. */
public final class Foreground {
  private Foreground() {}

  /** Blocks until a signal ends the process. */
  public static int waitForSignal() throws InterruptedException {
    Thread.currentThread().join();
    return ExitCode.OK;
  }
}
