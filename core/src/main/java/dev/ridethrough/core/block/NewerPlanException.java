package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.FormatException;

/** An input record is intact, but its reader has not applied the job's update yet. */
public final class NewerPlanException extends FormatException {
  private static final long serialVersionUID = 1;

  private final long requiredVersion;

  NewerPlanException(long requiredVersion, int planVersion) {
    super(
        "input record needs planVersion=%d, and the reader has %d"
            .formatted(requiredVersion, planVersion));
    this.requiredVersion = requiredVersion;
  }

  public long getRequiredVersion() {
    return requiredVersion;
  }
}
