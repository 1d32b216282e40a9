package dev.ridethrough.core.plan;

import org.jspecify.annotations.Nullable;

/**
 * How text input is read.
 *
 * @param timestampFormat {@code epoch_seconds}, {@code epoch_millis} or a date-time pattern; null
 *     accepts ISO 8601 and epoch milliseconds
 * @param timeZone the zone of timestamps without an offset; null rejects them
 */
public record TextFormat(
    char separator, @Nullable String timestampFormat, @Nullable String timeZone) {
  public static final TextFormat DEFAULT = new TextFormat(',', null, null);
}
