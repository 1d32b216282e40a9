package dev.ridethrough.verification.http;

import java.io.IOException;

/** The request for an event stream was answered with a status other than 200. */
public final class RefusedStreamException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;

  RefusedStreamException(String path, int status) {
    super("path=%s answered status=%d".formatted(path, status));
    this.status = status;
  }

  public int getStatus() {
    return status;
  }
}
