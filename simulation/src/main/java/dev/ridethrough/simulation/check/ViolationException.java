package dev.ridethrough.simulation.check;

import org.jspecify.annotations.Nullable;

/** The product has broken a promise. It ends the simulation of the seed. */
public final class ViolationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private ViolationException(String message) {
    super(message);
  }

  /** Throws unless {@code condition} holds. The message is formatted only then. */
  public static void checkPromise(boolean condition, String format, @Nullable Object... arguments) {
    if (!condition) {
      throw new ViolationException(String.format(format, arguments));
    }
  }
}
