package dev.ridethrough.verification.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A random job and its input, whose state or results are of the order of a small worker's heap. Its
 * query {@code large} is random, and {@code total} counts the rows of the whole input.
 */
final class LargeJob {
  static final long START_MILLIS = 1_735_689_600_000L;
  static final long WINDOW_MILLIS = 60_000;
  static final String TABLE = "sites";

  private static final int MAX_INPUT_BYTES = 40 << 20;
  private static final int MAX_BATCH_BYTES = 2 << 20;
  private static final int SITE_COUNT = 50;
  private static final String CURRENT_TIME = "@";
  private static final String BOUNDS = "window_start, window_end";

  private final SplittableRandom random;
  private final boolean isLive;
  private final int valueCount;
  private final String valueType;
  private final int textLength;
  private final int tableTextLength;
  private final int rowCount;
  private final boolean hasTakeover;
  private final boolean hasLateRows;
  private final String jobFile;

  LargeJob(String name, long seed) {
    random = new SplittableRandom(seed);
    isLive = seed % 4 == 0;
    valueCount = drawElement(1, 2, 6, 30);
    valueType = drawElement("BIGINT", "DOUBLE", "DECIMAL(18, 4)");
    textLength = drawElement(8, 8, 8, 100, 2_000, 16_000);
    tableTextLength = drawElement(10, 500, 20_000);
    rowCount = Math.min(500_000, MAX_INPUT_BYTES / getRowBytes()) / drawElement(1, 1, 2, 4, 8);
    hasTakeover = random.nextInt(3) == 0;
    hasLateRows = random.nextInt(4) == 0 && !isLive;
    jobFile =
        """
        name: %s
        source:
          name: events
          columns: {id: BIGINT, other_id: BIGINT, site: INT, body: VARCHAR, %s, ts: TIMESTAMP}
          partition_key: id
          event_time: ts
          mode: %s
          partitions: %d
          %s
        tables:
          sites: {columns: {site: INT, notes: VARCHAR}, primary_key: site}
        error_budget: %s
        replay: {max_records_per_second: %d}
        queries:
          total:
            sql: SELECT window_start, window_end, COUNT(*) AS n FROM TABLE(%s) GROUP BY %s
          large:
            sql: %s
        """
            .formatted(
                name,
                joinValues(index -> "v%d: '%s'".formatted(index, valueType)),
                isLive ? "live" : "backfill",
                drawElement(1, 3, 3, 12),
                hasLateRows ? "allowed_lateness: 1h\n  revision_interval: 1s" : "",
                drawElement("0", "2%", "2%"),
                // A slow replay makes the workers keep backups, and serve approximate results.
                hasTakeover ? rowCount : 10_000_000,
                formatWindow("TUMBLE"),
                BOUNDS,
                drawQuery());
  }

  String getJobFile() {
    return jobFile;
  }

  boolean isLive() {
    return isLive;
  }

  boolean hasTakeover() {
    return hasTakeover;
  }

  /** Returns whether a part of the input follows the close of its window. */
  boolean hasLateRows() {
    return hasLateRows;
  }

  String formatTableRows() {
    return IntStream.range(0, SITE_COUNT)
        .mapToObj(site -> site + "," + drawText(tableTextLength) + "\n")
        .collect(Collectors.joining("", "site,notes\n", ""));
  }

  /** Returns a batch of {@link #formatBatches} as it is sent now. */
  static String insertCurrentTime(String batch) {
    return batch.replace(CURRENT_TIME, Long.toString(System.currentTimeMillis()));
  }

  /** Returns CSV bodies. In a backfill, their times ascend through the first window. */
  List<String> formatBatches() {
    String header = "id,other_id,site,body," + joinValues(index -> "v" + index) + ",ts\n";
    List<String> batches = new ArrayList<>();
    int batchRowCount = Math.min(Math.ceilDiv(rowCount, 4), MAX_BATCH_BYTES / getRowBytes());
    for (int firstRow = 0; firstRow < rowCount; firstRow += batchRowCount) {
      StringBuilder csv = new StringBuilder(header.replace(" ", ""));
      for (int row = firstRow; row < Math.min(rowCount, firstRow + batchRowCount); row++) {
        csv.append(row).append(',').append(random.nextLong(1L << 40)).append(',');
        csv.append(row % SITE_COUNT).append(',').append(drawText(textLength)).append(',');
        for (int index = 0; index < valueCount; index++) {
          csv.append(random.nextInt(1_000_000)).append(valueType.equals("BIGINT") ? "," : ".37,");
        }
        csv.append(isLive ? CURRENT_TIME : START_MILLIS + WINDOW_MILLIS * row / rowCount);
        csv.append('\n');
      }
      batches.add(csv.toString());
    }
    return batches;
  }

  @Override
  public String toString() {
    return "rowCount=%d textLength=%d tableTextLength=%d hasTakeover=%b%n%s"
        .formatted(rowCount, textLength, tableTextLength, hasTakeover, jobFile);
  }

  private String drawQuery() {
    String source =
        "TABLE(%s) AS e"
            .formatted(formatWindow(drawElement("TUMBLE", "TUMBLE", "HOP", "CUMULATE")));
    String key = drawElement("id", "id", "other_id", "body", "id, body");
    String values = joinValues(index -> drawAggregate("v" + index) + " AS a" + index);
    String grouped = formatGrouping(key, "SUM(v0) AS s, " + values, source);
    String joined = source + " JOIN sites AS t ON e.site = t.site";
    String filter = drawElement("", " HAVING SUM(v0) > 999000");
    return switch (random.nextInt(12)) {
      case 0 -> grouped + filter;
      case 1 ->
          grouped
              + " QUALIFY ROW_NUMBER() OVER (PARTITION BY %s ORDER BY s DESC) <= %d"
                  .formatted(BOUNDS, drawElement(10, 1_000));
      case 2 ->
          ("SELECT %s, %s, id %% 2 AS c2, id %% 3 AS c3, id %% 5 AS c5, site, %s FROM %s"
                  + " GROUP BY %1$s, %2$s, CUBE(c2, c3, c5, site)%s")
              .formatted(BOUNDS, key, values, source, filter);
      case 3 ->
          formatGrouping(
              "site",
              "COUNT(DISTINCT body) AS d, COUNT(DISTINCT other_id) AS o, MAX(body) AS m, "
                  + joinValues(index -> "MEDIAN(v%d) AS p%1$d".formatted(index)),
              source);
      case 4 -> formatGrouping("id", "MIN(body) AS m, MAX(body) AS x, " + values, source) + filter;
      case 5 -> formatGrouping(key + ", t.notes", values, joined) + filter;
      case 6 -> formatGrouping("e.site", "COUNT(DISTINCT t.notes || body) AS d", joined);
      case 7 ->
          ("SELECT %s, a.id, t.notes, a.n FROM (SELECT %1$s, window_time, id, site, COUNT(*) AS n"
                  + " FROM %s GROUP BY %1$s, window_time, id, site) AS a"
                  + " JOIN sites AS t ON a.site = t.site%s")
              .formatted(
                  BOUNDS,
                  source,
                  drawElement("", " WHERE t.notes || CAST(a.id AS VARCHAR) LIKE '%777'"));
      case 8 ->
          "SELECT %s, COUNT(*) AS n, %s FROM (%s) GROUP BY %1$s"
              .formatted(
                  BOUNDS,
                  joinValues(index -> drawAggregate("a" + index) + " AS b" + index),
                  grouped);
      case 9 ->
          ("WITH a AS (%s) SELECT l.window_start, l.window_end, l.id, r.s FROM a AS l JOIN a AS r"
                  + " ON l.window_start = r.window_start AND l.window_end = r.window_end"
                  + " AND l.id / %d = r.id / %2$d")
              .formatted(formatGrouping("id", "SUM(v0) AS s", source), drawElement(1, 4, 200));
      case 10 -> grouped + filter + " UNION ALL " + grouped + " HAVING SUM(v0) < 1000";
      default ->
          "SELECT %s, id, body || body || body || body AS b, s FROM (%s) WHERE body || CAST(s AS VARCHAR) LIKE '%s'"
              .formatted(
                  BOUNDS,
                  formatGrouping("id, body", "SUM(v0) AS s", source),
                  drawElement("%", "%777"));
    };
  }

  private String formatWindow(String function) {
    long sizeSeconds = isLive ? 6 : WINDOW_MILLIS / 1_000;
    String slide =
        function.equals("TUMBLE") ? "" : "INTERVAL '%d' SECOND, ".formatted(sizeSeconds / 3);
    return "%s(TABLE events, DESCRIPTOR(ts), %sINTERVAL '%d' SECOND)"
        .formatted(function, slide, sizeSeconds);
  }

  private static String formatGrouping(String keys, String aggregates, String source) {
    return "SELECT %s, %s, %s FROM %s GROUP BY %1$s, %2$s"
        .formatted(BOUNDS, keys, aggregates, source);
  }

  private String drawAggregate(String column) {
    return drawElement("SUM(%s)", "SUM(%s)", "AVG(%s)", "MAX(%s)", "MIN(%s)").formatted(column);
  }

  private String joinValues(IntFunction<String> formatter) {
    return IntStream.range(0, valueCount).mapToObj(formatter).collect(Collectors.joining(", "));
  }

  private int getRowBytes() {
    return 40 + textLength + 10 * valueCount;
  }

  private String drawText(int length) {
    char[] characters = new char[length];
    for (int index = 0; index < length; index++) {
      characters[index] = (char) random.nextInt('a', 'z' + 1);
    }
    return new String(characters);
  }

  @SafeVarargs
  private <T> T drawElement(T... elements) {
    return elements[random.nextInt(elements.length)];
  }
}
