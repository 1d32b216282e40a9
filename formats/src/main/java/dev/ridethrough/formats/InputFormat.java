package dev.ridethrough.formats;

import java.util.Arrays;
import java.util.Optional;

/** The encoding of a request body. */
public enum InputFormat {
  CSV("text/csv"),
  NDJSON("application/x-ndjson"),
  JSON("application/json"),
  ARROW("application/vnd.apache.arrow.stream");

  private final String mediaType;

  InputFormat(String mediaType) {
    this.mediaType = mediaType;
  }

  public String getMediaType() {
    return mediaType;
  }

  /** Returns the format of a Content-Type value, whose parameters and letter case are ignored. */
  public static Optional<InputFormat> findFormat(String contentType) {
    String mediaType = contentType.split(";", 2)[0].strip();
    return Arrays.stream(values())
        .filter(format -> format.mediaType.equalsIgnoreCase(mediaType))
        .findFirst();
  }
}
