package dev.ridethrough.simulation.serving;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.worker.WorkerNode;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangedWindowsTest extends UpdateFixture {
  /** Each second has one row. A result is its start, its end and its count. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          TUMBLE(2)     | TUMBLE(6)     | 0-2=2 2-4=2 4-6=2 6-12=6
          TUMBLE(8)     | TUMBLE(2)     | 0-8=8 8-10=2 10-12=2
          HOP(4, 8)     | TUMBLE(2)     | -4-4=4 0-8=8 8-10=2 10-12=2
          TUMBLE(7)     | CUMULATE(2, 4)| 0-7=7 4-8=4 8-10=2 8-12=4
          CUMULATE(2, 4)| TUMBLE(3)     | 0-2=2 0-4=4 3-6=3 6-9=3 9-12=3
          """)
  void continuesAQueryWithOtherWindowsWithoutAGap(
      String oldWindow, String newWindow, String expected) {
    cluster.startProcess("worker", Role.WORKER, "rack", WorkerNode::new);
    String added =
        SOURCE_TEXT.substring(SOURCE_TEXT.indexOf("  totals:")).replace("totals", "changed");
    submitJobWithQueries(replaceWindow(added, oldWindow));
    ingestRows(first, LongStream.range(0, 3).mapToObj(time -> List.of(1L, time * 1_000)).toList());
    awaitOutcome(updateJob(first, SOURCE_TEXT + replaceWindow(added, newWindow), Set.of()));
    ingestRows(first, LongStream.range(3, 12).mapToObj(time -> List.of(1L, time * 1_000)).toList());
    closeWindows(first, 12_000);
    cluster.getScheduler().runFor(10_000);

    List<ServedResult> results = listResults(first, "changed");
    assertThat(results)
        .map(
            result ->
                "%d-%d=%s"
                    .formatted(
                        result.getWindowStartMillis() / 1_000,
                        result.version().windowEndMillis() / 1_000,
                        result
                            .decodeResult()
                            .groups()
                            .getFirst()
                            .rows()
                            .getFirst()
                            .values()
                            .getFirst()))
        .containsExactly(expected.split(" "));
    for (long startMillis = -5_000; startMillis <= 6_000; startMillis += 500) {
      for (ServedResult result : results) {
        assertThat(result.version().windowEndMillis() >= result.query().getWindowEnd(startMillis))
            .isEqualTo(result.getWindowStartMillis() >= startMillis);
      }
    }
  }

  /** {@code window} has its intervals in seconds, as in {@code HOP(4, 8)}. */
  private static String replaceWindow(String query, String window) {
    String call =
        window
            .replaceAll("\\d+", "INTERVAL '$0' SECOND")
            .replace("(", "(TABLE $1, DESCRIPTOR(ts), ");
    return query.replaceFirst(
        "TUMBLE\\(TABLE (\\w+), DESCRIPTOR\\(ts\\), INTERVAL '1' SECOND\\)", call);
  }
}
