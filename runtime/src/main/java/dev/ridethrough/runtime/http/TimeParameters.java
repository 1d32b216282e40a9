package dev.ridethrough.runtime.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.DateTimeException;
import java.time.OffsetDateTime;

/** Parses the times in URLs, headers and request bodies. */
public final class TimeParameters {
  private TimeParameters() {}

  /** Parses epoch milliseconds, or ISO 8601 with an offset. Anything else ends the request. */
  public static long parseTime(String name, String text) {
    try {
      // In a URL, an offset's plus sign arrives as a space unless the client escaped it.
      return text.contains("T")
          ? OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli()
          : Long.parseLong(text);
    } catch (DateTimeException | NumberFormatException | ArithmeticException e) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "%s=%s is neither ISO 8601 with an offset nor epoch milliseconds".formatted(name, text));
    }
  }
}
