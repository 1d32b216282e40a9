package dev.ridethrough.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CumulativeWindowTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final ZoneSnapshot BERLIN = ZoneSnapshot.captureZone(ZoneId.of("Europe/Berlin"));

  @ParameterizedTest
  @CsvSource({"2027-01-05T05:00:00Z, 24", "2027-03-27T05:00:00Z, 23", "2027-10-30T04:00:00Z, 25"})
  void dividesLocalDayIntoStepsOfElapsedTime(Instant start, long hourCount) {
    WindowSpec window = new CumulativeWindow(24 * HOUR_MILLIS, 10_000, 6 * HOUR_MILLIS, BERLIN);
    long startMillis = start.toEpochMilli();
    long endMillis = startMillis + hourCount * HOUR_MILLIS;
    TimeRanges day = TimeRanges.of(startMillis, endMillis);

    TimeRanges ends = WindowEnds.findCoveredEnds(window, day);

    assertThat(ends).isEqualTo(TimeRanges.of(startMillis + 1, endMillis + 1));
    assertThat(WindowEnds.countWindows(window, ends)).isEqualTo(360 * hourCount);
    assertThat(WindowEnds.findOverlappingEnds(window, TimeRanges.of(startMillis, startMillis + 1)))
        .isEqualTo(ends);
    assertThat(
            WindowEnds.findCoveredEnds(window, TimeRanges.of(startMillis + 1, endMillis)).hasAny())
        .isFalse();
    assertThat(window.getStart(startMillis + 10_000)).isEqualTo(startMillis);
    assertThat(WindowEnds.getPanes(window, endMillis)).isEqualTo(day);
    assertThat(JsonCodec.decodeValue(1, JsonCodec.encodeValue(1, window), WindowSpec.class))
        .isInstanceOf(CumulativeWindow.class)
        .isEqualTo(window);
  }

  @Test
  void refusesStepThatDoesNotDivideClockChange() {
    assertThatThrownBy(() -> new CumulativeWindow(24 * HOUR_MILLIS, 2 * HOUR_MILLIS, 0, BERLIN))
        .hasMessageContaining("stepMillis=7200000 does not divide");
  }
}
