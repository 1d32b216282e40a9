package dev.ridethrough.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A line of {@code script-cases.txt}, which describes the format.
 *
 * @param hasInstants whether the timestamp columns are TIMESTAMP_LTZ, in Berlin's time zone
 */
record ScriptCase(int lineNumber, String expectedOutcome, boolean hasInstants, String text) {
  static final Path RECORDS = Path.of("src/test/resources/script-records.ndjson");

  private static final String WINDOW =
      "TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY))";

  static List<ScriptCase> readCases() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("src/test/resources/script-cases.txt"));
    return IntStream.range(0, lines.size())
        .filter(index -> !lines.get(index).isBlank() && !lines.get(index).startsWith("#"))
        .mapToObj(index -> parseCase(index + 1, lines.get(index)))
        .toList();
  }

  private static ScriptCase parseCase(int lineNumber, String line) {
    String[] fields = line.split(" +", 3);
    return new ScriptCase(lineNumber, fields[0], fields[1].equals("ltz"), fields[2]);
  }

  ZoneId getTimeZone() {
    return ZoneId.of(hasInstants ? "Europe/Berlin" : "UTC");
  }

  /** Returns the source's declaration, without its WITH clause. */
  String formatSource() {
    return """
    CREATE TABLE readings (id BIGINT, g INT, i INT, n BIGINT, d DECIMAL(10,3), x DOUBLE, s STRING,
      num STRING, b BOOLEAN, due %1$s, ts %1$s, WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
    """
        .formatted(hasInstants ? "TIMESTAMP_LTZ(3)" : "TIMESTAMP(3)");
  }

  String formatQuery() {
    String query;
    if (text.matches("(SELECT|WITH) .*")) {
      query = text;
    } else if (text.startsWith("= ")) {
      query =
          "SELECT $BOUNDS, g, %s AS v FROM $WINDOW GROUP BY $BOUNDS, g"
              .formatted(text.substring(2));
    } else {
      query =
          "SELECT $BOUNDS, id, %1$s AS v, COUNT(*) AS c FROM $WINDOW GROUP BY $BOUNDS, id, %1$s"
              .formatted(text);
    }
    return query.replace("$WINDOW", WINDOW).replace("$BOUNDS", "window_start, window_end");
  }

  @Override
  public String toString() {
    return "line %d: %s".formatted(lineNumber, text);
  }
}
