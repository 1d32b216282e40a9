package dev.ridethrough.runtime.security;

import java.util.Locale;

/** What a bearer token permits. The {@link #ADMIN} token also has the other rights. */
public enum AccessRight {
  /** Send records and manage producers. */
  INGEST,
  /** Read results, status and metrics. */
  READ,
  /** Submit and delete jobs, and close windows. */
  ADMIN;

  /** Returns the name of the file in a credentials directory that holds this right's token. */
  public String getTokenFileName() {
    return formatName() + ".token";
  }

  public String formatName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
