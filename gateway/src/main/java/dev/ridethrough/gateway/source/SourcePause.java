package dev.ridethrough.gateway.source;

import org.jspecify.annotations.Nullable;

/** A discontinuity at which a reader has stopped. The ledger has it as the source's error text. */
public record SourcePause(String cause, String remedy) {
  private static final String SEPARATOR = "; to resume, ";

  /** Returns null if {@code error} is not from {@link #formatError}. */
  public static @Nullable SourcePause parseError(String error) {
    int index = error.lastIndexOf(SEPARATOR);
    return index < 0
        ? null
        : new SourcePause(error.substring(0, index), error.substring(index + SEPARATOR.length()));
  }

  public String formatError() {
    return cause + SEPARATOR + remedy;
  }
}
