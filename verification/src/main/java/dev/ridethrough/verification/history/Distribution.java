package dev.ridethrough.verification.history;

import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Order statistics by the nearest-rank method. They are null without samples. */
public record Distribution(
    int count, @Nullable Long median, @Nullable Long p99, @Nullable Long max) {
  public static Distribution ofValues(LongStream values) {
    long[] sorted = values.sorted().toArray();
    int count = sorted.length;
    return count == 0
        ? new Distribution(0, null, null, null)
        : new Distribution(
            count,
            sorted[(count - 1) / 2],
            sorted[Math.ceilDiv(count * 99, 100) - 1],
            sorted[count - 1]);
  }
}
