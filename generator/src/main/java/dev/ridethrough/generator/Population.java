package dev.ridethrough.generator;

import java.util.HexFormat;

/**
 * The simulated meters.
 *
 * @param solarPercent the share of meters that have solar panels, and so can export
 */
public record Population(
    long seed,
    int meterCount,
    int feederCount,
    int districtCount,
    ReadingSchema schema,
    int solarPercent) {
  private static final int MAX_FEEDER_COUNT = 65_000;

  public Population {
    if (meterCount < 1 || districtCount < 1) {
      throw new IllegalArgumentException(
          "meterCount=%d and districtCount=%d must be positive"
              .formatted(meterCount, districtCount));
    }
    if (feederCount < districtCount || feederCount > MAX_FEEDER_COUNT) {
      throw new IllegalArgumentException(
          "feederCount=%d must be from districtCount=%d to %d"
              .formatted(feederCount, districtCount, MAX_FEEDER_COUNT));
    }
  }

  /** Returns the meter's sparse 64-bit ID. Distinct indexes give distinct IDs. */
  public long getMeterId(int meterIndex) {
    return mixBits(meterIndex + seed * 0x632BE59BD9B4E019L);
  }

  /** Returns the VARCHAR form of an ID. Its UTF-8 order equals the signed order of the IDs. */
  public static String formatMeterId(long meterId) {
    return ReadingSchema.METER_ID.formatId(meterId ^ Long.MIN_VALUE);
  }

  /** The inverse of {@link #formatMeterId}. */
  public static long parseMeterId(String text) {
    return HexFormat.fromHexDigitsToLong(text.substring(ReadingSchema.METER_ID.prefix().length()))
        ^ Long.MIN_VALUE;
  }

  /** The SplitMix64 finalizer, a bijection. */
  public static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }
}
