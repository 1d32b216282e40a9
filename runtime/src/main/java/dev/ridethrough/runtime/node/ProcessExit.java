package dev.ridethrough.runtime.node;

import dev.ridethrough.runtime.config.ConfigurationException;
import org.slf4j.LoggerFactory;

/** Ends a node whose state can no longer be trusted. */
public final class ProcessExit {
  private ProcessExit() {}

  /** Skips the shutdown hooks: a drain would need the thread that has just failed. */
  public static void haltAfterFailure(Throwable failure) {
    try {
      if (!(failure instanceof ConfigurationException)) {
        LoggerFactory.getLogger(ProcessExit.class).error("Halting the node", failure);
      }
      System.err.println("error: " + failure.getMessage());
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
