package dev.ridethrough.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowSpecTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long DAY_MILLIS = 24 * HOUR_MILLIS;

  @Test
  void startsDaysLikeJavaTimeAroundEveryClockChangeOfEveryZone() {
    Instant lastInstant = Instant.parse("2040-01-01T00:00:00Z");
    for (String zoneId : new TreeSet<>(ZoneId.getAvailableZoneIds())) {
      ZoneId zone = ZoneId.of(zoneId);
      WindowSpec window = createTumbling(DAY_MILLIS, 0, zoneId);
      ZoneOffsetTransition change = zone.getRules().nextTransition(Instant.EPOCH);
      while (change != null && change.getInstant().isBefore(lastInstant)) {
        for (int dayCount = -1; dayCount <= 1; dayCount++) {
          LocalDate date = change.getDateTimeBefore().toLocalDate().plusDays(dayCount);
          long startMillis = date.atStartOfDay(zone).toInstant().toEpochMilli();
          long endMillis = date.plusDays(1).atStartOfDay(zone).toInstant().toEpochMilli();
          // A zone that crosses the date line skips a day.
          if (startMillis < endMillis) {
            assertThat(
                    List.of(
                        window.getFirstEnd(startMillis),
                        window.getFirstEnd(endMillis - 1),
                        window.getStart(endMillis)))
                .as("zone=%s date=%s", zone, date)
                .isEqualTo(List.of(endMillis, endMillis, startMillis));
          }
        }
        change = zone.getRules().nextTransition(change.getInstant());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin,       PT24H, PT0S,    2024-03-31T00:00+01:00, PT23H",
    "Europe/Berlin,       PT24H, PT0S,    2024-10-27T00:00+02:00, PT25H",
    "Europe/Berlin,       PT24H, PT6H,    2024-10-26T06:00+02:00, PT25H",
    "Europe/Berlin,       PT24H, PT2H30M, 2024-03-31T03:30+02:00, PT23H",
    "Europe/Berlin,       PT24H, PT2H30M, 2024-10-27T02:30+02:00, PT25H",
    "Europe/Berlin,       P7D,   P4D,     2024-03-25T00:00+01:00, PT167H",
    "Europe/Berlin,       PT8H,  -PT2H,   2024-10-26T22:00+02:00, PT9H",
    "Europe/Berlin,       PT1H,  PT0S,    2024-10-27T02:00+02:00, PT1H",
    "Europe/Berlin,       PT1H,  PT0S,    2024-10-27T02:00+01:00, PT1H",
    "Asia/Kathmandu,      PT1H,  PT0S,    2024-07-01T09:00+05:45, PT1H",
    "Australia/Lord_Howe, PT24H, PT0S,    2024-04-07T00:00+11:00, PT24H30M",
    "Australia/Lord_Howe, PT1H,  PT0S,    2024-04-07T01:00+11:00, PT1H30M",
    "+08:00,              PT24H, PT0S,    2024-07-15T00:00+08:00, PT24H"
  })
  void followsLocalTime(
      String zoneId, Duration size, Duration offset, OffsetDateTime start, Duration length) {
    WindowSpec window = createTumbling(size.toMillis(), offset.toMillis(), zoneId);
    long startMillis = start.toInstant().toEpochMilli();
    long endMillis = startMillis + length.toMillis();

    assertThat(window.getFirstEnd(startMillis - 1)).isEqualTo(startMillis);
    assertThat(window.getFirstEnd(startMillis)).isEqualTo(endMillis);
    assertThat(window.getStart(endMillis)).isEqualTo(startMillis);
  }

  @Test
  void usesStoredRulesInsteadOfThoseOfThisJdk() {
    ZoneSnapshot changedZone =
        new ZoneSnapshot("Europe/Berlin", ZoneId.of("Asia/Kathmandu").getRules());
    byte[] bytes =
        JsonCodec.encodeValue(2, new SlidingWindow(DAY_MILLIS, DAY_MILLIS, 0, changedZone));

    WindowSpec window = JsonCodec.decodeValue(2, bytes, WindowSpec.class);

    assertThat(window.getFirstEnd(Instant.parse("2024-07-01T00:00:00Z").toEpochMilli()))
        .isEqualTo(Instant.parse("2024-07-01T18:15:00Z").toEpochMilli());
  }

  @Test
  void keepsStoredFormOfWindowsWithoutOffsetOrZone() {
    assertThat(
            new String(JsonCodec.encodeValue(2, new SlidingWindow(20, 10)), StandardCharsets.UTF_8))
        .endsWith("{\"sizeMillis\":20,\"slideMillis\":10}");
  }

  @Test
  void findsWindowsFromExtremeTimes() {
    WindowSpec window = createTumbling(DAY_MILLIS, 0, "Europe/Berlin");

    assertThat(window.getFirstEndStartingFrom(Long.MIN_VALUE)).isNegative();
    assertThat(window.getFirstEndStartingFrom(Long.MAX_VALUE)).isGreaterThan(1L << 61);
  }

  @Test
  void keepsOnePaneForEachLocalDay() {
    WindowSpec localDay = createTumbling(DAY_MILLIS, 1_000, "Asia/Kathmandu");
    long timeMillis = Instant.parse("2024-07-01T00:00:00Z").toEpochMilli();

    PaneLayout alone = PaneLayout.fromQueries(DAY_MILLIS, List.of(createQuery(localDay)));
    PaneLayout besideUtcDay =
        PaneLayout.fromQueries(
            DAY_MILLIS,
            List.of(createQuery(localDay), createQuery(new SlidingWindow(DAY_MILLIS, DAY_MILLIS))));

    assertThat(alone.getPaneMillis(timeMillis)).isEqualTo(DAY_MILLIS);
    assertThat(alone.isOnePane(localDay, 1_800_000_000_000L)).isTrue();
    assertThat(Duration.ofMillis(besideUtcDay.getPaneMillis(timeMillis)))
        .isEqualTo(Duration.parse("PT18H15M1S"));
    assertThat(besideUtcDay.isOnePane(localDay, 1_800_000_000_000L)).isFalse();
  }

  private static QueryPlan createQuery(WindowSpec window) {
    return new QueryPlan("query", window, ErrorBudget.ZERO, null, null);
  }

  private static WindowSpec createTumbling(long sizeMillis, long offsetMillis, String zoneId) {
    return new SlidingWindow(
        sizeMillis, sizeMillis, offsetMillis, ZoneSnapshot.captureZone(ZoneId.of(zoneId)));
  }
}
