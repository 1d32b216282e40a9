package dev.ridethrough.broker.ordered;

import java.io.IOException;

/** The brokers have ordered a command, and it changed nothing. */
public final class RefusedCommandException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedCommandException(String reason) {
    super(reason);
  }
}
