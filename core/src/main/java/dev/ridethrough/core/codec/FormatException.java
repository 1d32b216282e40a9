package dev.ridethrough.core.codec;

/** Encoded bytes are truncated, inconsistent, or of an unknown format version. */
public class FormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public FormatException(String message) {
    super(message);
  }
}
