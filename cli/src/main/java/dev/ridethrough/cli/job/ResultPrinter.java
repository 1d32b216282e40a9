package dev.ridethrough.cli.job;

import dev.ridethrough.client.QueryResult;
import java.io.PrintWriter;
import tools.jackson.databind.JsonNode;

/** Prints the results of one query. */
interface ResultPrinter {
  /** The value of {@code --format}. */
  enum Format {
    TABLE,
    CSV,
    JSON,
    NDJSON
  }

  void printResult(QueryResult result);

  /** Prints what is buffered. */
  void flushOutput();

  /** Prints what follows the last result. */
  default void finishOutput() {
    flushOutput();
  }

  /** {@code query} is the query's entry in the status of a job, which may have revisions. */
  static ResultPrinter createPrinter(
      Format format, PrintWriter output, JsonNode query, boolean hasRevisions) {
    return switch (format) {
      case JSON, NDJSON -> new JsonResultPrinter(output, format == Format.JSON);
      case TABLE, CSV -> new RowResultPrinter(output, query, format == Format.CSV, hasRevisions);
    };
  }
}
