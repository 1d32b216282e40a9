package dev.ridethrough.gateway.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.CumulativeWindow;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowSpec;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LatePanesTest {
  @Test
  void listsEveryLaterStepOfCumulativePeriod() {
    LatePanes panes = new LatePanes();
    panes.addRecords(50, 1);
    panes.addRecords(70, 2);

    assertThat(panes.listWindows(new CumulativeWindow(40, 10, 0, null), 61, Long.MAX_VALUE, 9))
        .map(window -> window.windowEnd().toEpochMilli() + ":" + window.lateRecordCount())
        .containsExactly("70:1", "80:3");
  }

  @Test
  void listsTheSameWindowsAsAnExhaustiveSearch() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 2_000; trial++) {
      long slideMillis = 10 * random.nextLong(1, 5);
      WindowSpec window = new SlidingWindow(slideMillis * random.nextLong(1, 6), slideMillis);
      long[] timesMillis = random.longs(random.nextInt(20), 0, 1_000).toArray();
      LatePanes panes = new LatePanes();
      Arrays.stream(timesMillis).forEach(timeMillis -> panes.addRecords(timeMillis / 10 * 10, 1));
      long fromMillis = random.nextBoolean() ? Long.MIN_VALUE : random.nextLong(-300, 1_000);
      long toMillis = random.nextBoolean() ? Long.MAX_VALUE : random.nextLong(-300, 1_000);
      int limit = random.nextInt(1, 60);

      List<LatePanes.Window> expectedWindows =
          LongStream.range(-5, 100)
              .map(index -> index * slideMillis)
              .filter(startMillis -> startMillis >= fromMillis && startMillis < toMillis)
              .mapToObj(start -> countRecords(timesMillis, start, start + window.sizeMillis()))
              .filter(candidate -> candidate.lateRecordCount() > 0)
              .limit(limit)
              .toList();

      assertThat(
              copyPanes(panes)
                  .listWindows(
                      window,
                      window.getFirstEndStartingFrom(fromMillis),
                      window.getFirstEndStartingFrom(toMillis),
                      limit))
          .as("trial=%d", trial)
          .isEqualTo(expectedWindows);
    }
  }

  @Test
  void omitsAWindowThatContainsAnEvictedPane() {
    LatePanes batchPanes = new LatePanes();
    LongStream.rangeClosed(0, LatePanes.MAX_PANE_COUNT)
        .forEach(index -> batchPanes.addRecords(index * 10, 1));
    LatePanes panes = new LatePanes();
    panes.addPanes(copyPanes(batchPanes));

    assertThat(panes.getPaneCount()).isEqualTo(LatePanes.MAX_PANE_COUNT);
    assertThat(panes.findRetentionStart()).isEqualTo(Instant.ofEpochMilli(1));
    assertThat(panes.listWindows(new SlidingWindow(30, 30), 0, Long.MAX_VALUE, 1))
        .containsExactly(countRecords(new long[] {30, 40, 50}, 30, 60));
    assertThat(panes.findNewestWindow(new SlidingWindow(1_000_000, 1_000_000))).isNull();
  }

  private static LatePanes.Window countRecords(
      long[] timesMillis, long startMillis, long endMillis) {
    return new LatePanes.Window(
        Instant.ofEpochMilli(startMillis),
        Instant.ofEpochMilli(endMillis),
        Arrays.stream(timesMillis).filter(time -> time >= startMillis && time < endMillis).count());
  }

  private static LatePanes copyPanes(LatePanes panes) {
    ByteWriter writer = new ByteWriter();
    panes.writeTo(writer);
    return LatePanes.readFrom(new ByteReader(writer.toByteArray()));
  }
}
