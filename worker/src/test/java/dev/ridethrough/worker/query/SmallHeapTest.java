package dev.ridethrough.worker.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A close needs little memory beside its state. Each query runs in a JVM with a small heap. */
class SmallHeapTest {
  private static final String JOB_FILE =
      """
      name: test
      source:
        name: events
        columns: {id: BIGINT, site: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
        partitions: 1
      queries:
        totals:
          sql: >
            SELECT %s, %s FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
            GROUP BY window_end, %s HAVING s1 > %d
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          40000 | 12 | site                       | site                              | 2
          6000  | 3  | id, id % 2 AS a, id % 3 AS b, id % 5 AS c, id % 7 AS d, id % 11 AS e, id % 13 AS f | id, CUBE(a, b, c, d, e, f) | 128
          """)
  void computesManyGroupsThatHavingDrops(
      String rowCount, String sumCount, String items, String keys, String expectedGroupCount)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                rowCount,
                sumCount,
                items,
                keys)
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .endsWith("groupCount=" + expectedGroupCount + "\n");
  }

  /** Only the two rows with the largest IDs pass HAVING. */
  public static void main(String[] arguments) {
    int rowCount = Integer.parseInt(arguments[0]);
    String sums =
        IntStream.rangeClosed(1, Integer.parseInt(arguments[1]))
            .mapToObj(factor -> "SUM(CAST(id AS DOUBLE) + 0.1 / %1$d) AS s%1$d".formatted(factor))
            .collect(Collectors.joining(", "));
    InProcessJob job =
        new InProcessJob(
            JOB_FILE.formatted(arguments[2], sums, arguments[3], rowCount - 2),
            LongStream.range(0, rowCount).mapToObj(id -> List.of(id, id, 1_000L)).toList());

    System.out.println("groupCount=" + job.computeExactResult(0, 0).groups().size());
  }
}
