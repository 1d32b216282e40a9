package dev.ridethrough.runtime.http.routes;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.QueryParameters;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The {@code cursor} of a result page. It holds the parameters of the next page, so a client may
 * repeat its other parameters or leave them out, on any gateway.
 */
final class PageCursor {
  private static final int FORMAT_VERSION = 1;
  private static final String PARAMETER_NAME = "cursor";

  private PageCursor() {}

  static String encodeCursor(QueryHandle query, QueryParameters parameters, long nextEndMillis) {
    Map<String, List<String>> values = new TreeMap<>(parameters.values());
    values.remove(PARAMETER_NAME);
    values.put("end_from", List.of(Long.toString(nextEndMillis)));
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeString(query.formatId());
    writer.writeList(
        values.entrySet(),
        entry ->
            writer.writeString(entry.getKey()).writeList(entry.getValue(), writer::writeString));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Returns {@code parameters}, overridden by those in their cursor if they have one. */
  static QueryParameters applyCursor(QueryHandle query, QueryParameters parameters) {
    String cursor = parameters.findText(PARAMETER_NAME);
    if (cursor == null) {
      return parameters;
    }
    Map<String, List<String>> values = new TreeMap<>(parameters.values());
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(cursor));
      reader.checkVersion(PARAMETER_NAME, FORMAT_VERSION);
      if (!reader.readString().equals(query.formatId())) {
        throw new ProblemException(
            HttpResponseStatus.BAD_REQUEST,
            "cursor belongs to another query, or to a deleted job of the same name");
      }
      for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
        values.put(reader.readString(), reader.readList(reader::readString));
      }
    } catch (IllegalArgumentException | FormatException e) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "cursor=%s is not the `next` of a page".formatted(cursor));
    }
    values.values().removeIf(List::isEmpty);
    return new QueryParameters(values);
  }
}
