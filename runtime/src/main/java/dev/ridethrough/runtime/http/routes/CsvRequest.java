package dev.ridethrough.runtime.http.routes;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.api.RowSelection;
import dev.ridethrough.runtime.api.WindowSelection;
import dev.ridethrough.runtime.http.QueryParameters;
import dev.ridethrough.runtime.result.KeyFilter;
import java.util.Locale;

/** Parses a request for results as CSV, which covers a whole time range and has no pages. */
final class CsvRequest {
  static final String CONTENT_TYPE = "text/csv; charset=utf-8";

  private CsvRequest() {}

  /** {@code format} takes precedence over the {@code Accept} header. */
  static boolean isRequested(QueryParameters parameters, String acceptedTypes) {
    String format = parameters.findText("format");
    return switch (format) {
      case null ->
          findQuality(acceptedTypes, "text/csv") > findQuality(acceptedTypes, "application/json");
      case "csv" -> true;
      case "json" -> false;
      default ->
          throw new ServingException(
              ErrorCode.INVALID_ARGUMENT, "format=%s is neither json nor csv".formatted(format));
    };
  }

  static RowSelection parseSelection(
      QueryHandle query, QueryParameters parameters, boolean isLatestOnly) {
    if (parameters.findText("limit") != null || parameters.findText("cursor") != null) {
      throw new ServingException(
          ErrorCode.INVALID_ARGUMENT,
          "CSV has no pages; replace limit and cursor with from and to");
    }
    KeyFilter keys = KeyParameters.parseFilter(query.getQuery(), parameters);
    WindowSelection windows = parameters.parseWindowSelection();
    return isLatestOnly
        ? RowSelection.ofLatestWindow(keys)
        : new RowSelection(windows.findFromEnd(query), windows.findToEnd(query), false, keys);
  }

  /** Returns 0 if {@code mediaType} is not listed. */
  private static double findQuality(String acceptedTypes, String mediaType) {
    for (String entry : acceptedTypes.toLowerCase(Locale.ROOT).replace(" ", "").split(",", -1)) {
      if (entry.equals(mediaType) || entry.startsWith(mediaType + ";")) {
        return entry.matches(".*;q=0(\\.\\d*)?")
            ? Double.parseDouble(entry.substring(entry.lastIndexOf('=') + 1))
            : 1;
      }
    }
    return 0;
  }
}
