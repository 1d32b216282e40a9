package dev.ridethrough.simulation.workload;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.random.RandomGenerator;

/** The windows of a query, computed with {@code java.time} and no code of the product. */
public record WindowShape(
    long sizeMillis, long slideMillis, long offsetMillis, ZoneId zone, boolean cumulative) {
  /** The input of a job with time zones lies around its zone's first clock change after this. */
  static final Instant CALENDAR_START = Instant.parse("2024-01-01T00:00:00Z");

  private static final long HOUR_MILLIS = 3_600_000;

  public WindowShape(long sizeMillis, long slideMillis, long offsetMillis, ZoneId zone) {
    this(sizeMillis, slideMillis, offsetMillis, zone, false);
  }

  static WindowShape drawShape(long paneMillis, boolean favorsLongWindows, RandomGenerator random) {
    boolean hopping = random.nextInt(4) == 0;
    long slideMillis =
        paneMillis
            * (hopping ? 1 : Draws.drawElement(random, 1, favorsLongWindows ? 4 : 1, 2, 3, 5));
    long sizeMillis = slideMillis * (hopping ? random.nextInt(2, 5) : 1);
    long offsetMillis = random.nextInt(8) == 0 ? drawOffset(slideMillis, random) : 0;
    // This takes no further draw, so that a seed's other choices do not depend on it.
    return (hopping && sizeMillis == 4 * slideMillis) || (!hopping && slideMillis == 3 * paneMillis)
        ? new WindowShape(
            sizeMillis * (hopping ? 1 : 5), paneMillis, offsetMillis, ZoneOffset.UTC, true)
        : new WindowShape(sizeMillis, slideMillis, offsetMillis, ZoneOffset.UTC);
  }

  /** Draws windows of hours or days, most of them in {@code zone}. */
  static WindowShape drawCalendarShape(ZoneId zone, RandomGenerator random) {
    long slideMillis = HOUR_MILLIS * Draws.drawElement(random, 1, 1, 2, 6, 24, 24, 24);
    int sliceCount = Draws.drawElement(random, 1, 1, 1, 2, 3, 17);
    long offsetMillis = random.nextInt(3) == 0 ? drawOffset(slideMillis, random) : 0;
    ZoneId windowZone = random.nextInt(4) == 0 ? ZoneOffset.UTC : zone;
    return sliceCount == 3
        ? new WindowShape(slideMillis, HOUR_MILLIS / 2, offsetMillis, windowZone, true)
        : new WindowShape(slideMillis * sliceCount, slideMillis, offsetMillis, windowZone);
  }

  /** Draws a zone with a fractional offset, a change of 30 minutes, or a change at midnight. */
  static ZoneId drawZone(RandomGenerator random) {
    return ZoneId.of(
        Draws.drawElement(
            random,
            "Europe/Berlin",
            "America/St_Johns",
            "America/Havana",
            "America/Santiago",
            "Australia/Lord_Howe",
            "Pacific/Chatham"));
  }

  /** Returns the end of the last window that contains {@code timeMillis}. */
  public long getLastEnd(long timeMillis) {
    if (cumulative) {
      return getPeriods().getLastEnd(timeMillis);
    }
    return getBoundary(findSliceIndex(timeMillis) + sizeMillis / slideMillis);
  }

  /** Returns the last window end at or before {@code timeMillis}. */
  public long getFloorEnd(long timeMillis) {
    if (cumulative) {
      return timeMillis - (timeMillis - getPeriods().getFloorEnd(timeMillis)) % slideMillis;
    }
    return getBoundary(findSliceIndex(timeMillis));
  }

  public long getPreviousEnd(long endMillis) {
    return getFloorEnd(getFloorEnd(endMillis) - 1);
  }

  public boolean isEnd(long timeMillis) {
    return getFloorEnd(timeMillis) == timeMillis;
  }

  public long getStart(long endMillis) {
    if (cumulative) {
      return getPeriods().getFloorEnd(endMillis - 1);
    }
    return getBoundary(findSliceIndex(endMillis) - sizeMillis / slideMillis);
  }

  String formatSql() {
    String arguments =
        formatInterval(sizeMillis) + (offsetMillis == 0 ? "" : ", " + formatInterval(offsetMillis));
    return sizeMillis == slideMillis
        ? "TUMBLE(TABLE events, DESCRIPTOR(ts), %s)".formatted(arguments)
        : "%s(TABLE events, DESCRIPTOR(ts), %s, %s)"
            .formatted(cumulative ? "CUMULATE" : "HOP", formatInterval(slideMillis), arguments);
  }

  private WindowShape getPeriods() {
    return new WindowShape(sizeMillis, sizeMillis, offsetMillis, zone);
  }

  private long findSliceIndex(long timeMillis) {
    long index = Math.floorDiv(timeMillis - offsetMillis, slideMillis);
    while (getBoundary(index) > timeMillis) {
      index--;
    }
    while (getBoundary(index + 1) <= timeMillis) {
      index++;
    }
    return index;
  }

  private long getBoundary(long index) {
    long localSeconds = (index * slideMillis + offsetMillis) / 1_000;
    LocalDateTime localTime = LocalDateTime.ofEpochSecond(localSeconds, 0, ZoneOffset.UTC);
    ZoneOffsetTransition change = zone.getRules().nextTransition(CALENDAR_START);
    // A change by whole slides moves no boundary.
    boolean ignoresChanges = change != null && change.getDuration().toMillis() % slideMillis == 0;
    return localTime.atZone(ignoresChanges ? change.getOffsetBefore() : zone).toEpochSecond()
        * 1_000;
  }

  private static long drawOffset(long slideMillis, RandomGenerator random) {
    return 1_000 * random.nextLong(-slideMillis / 1_000, slideMillis / 1_000);
  }

  private static String formatInterval(long millis) {
    return "INTERVAL '%d' SECOND".formatted(millis / 1_000);
  }
}
