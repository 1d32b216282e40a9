package dev.ridethrough.formats;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The meaning of an integer that has a temporal type of Avro, Kafka Connect or Debezium.
 *
 * @param unit of the time since 1970; null for a type without a date, such as a time of day
 * @param isLocal whether the type has no time zone
 */
public record TimeEncoding(String typeName, @Nullable TimeUnit unit, boolean isLocal) {
  private static final String DEBEZIUM_TIMESTAMP = "io.debezium.time.Timestamp";

  /** Returns null unless Avro's {@code logicalType} is temporal. */
  static @Nullable TimeEncoding fromLogicalType(String name) {
    boolean isLocal = !name.startsWith("timestamp");
    return switch (name) {
      case "date" -> new TimeEncoding(name, TimeUnit.DAYS, true);
      case "timestamp-millis", "local-timestamp-millis" ->
          new TimeEncoding(name, TimeUnit.MILLISECONDS, isLocal);
      case "timestamp-micros", "local-timestamp-micros" ->
          new TimeEncoding(name, TimeUnit.MICROSECONDS, isLocal);
      case "timestamp-nanos", "local-timestamp-nanos" ->
          new TimeEncoding(name, TimeUnit.NANOSECONDS, isLocal);
      case "time-millis", "time-micros" -> new TimeEncoding(name, null, true);
      default -> null;
    };
  }

  /** Returns null unless the name of a Kafka Connect schema is temporal. */
  static @Nullable TimeEncoding fromConnectName(String name) {
    return switch (name) {
      case "org.apache.kafka.connect.data.Date", "io.debezium.time.Date" ->
          new TimeEncoding(name, TimeUnit.DAYS, true);
      case "org.apache.kafka.connect.data.Timestamp" ->
          new TimeEncoding(name, TimeUnit.MILLISECONDS, false);
      case DEBEZIUM_TIMESTAMP -> new TimeEncoding(name, TimeUnit.MILLISECONDS, true);
      case "io.debezium.time.MicroTimestamp" -> new TimeEncoding(name, TimeUnit.MICROSECONDS, true);
      case "io.debezium.time.NanoTimestamp" -> new TimeEncoding(name, TimeUnit.NANOSECONDS, true);
      case "org.apache.kafka.connect.data.Time" -> new TimeEncoding(name, null, true);
      default -> name.startsWith("io.debezium.time.") ? new TimeEncoding(name, null, true) : null;
    };
  }

  /** Rounds down, and saturates at the limits of a long. */
  long convertToMillis(long value) throws InvalidRecordException {
    if (unit == null) {
      throw new InvalidRecordException(
          "is of type %s, which is no point in time; declare the column as BIGINT"
              .formatted(Utf8.quoteText(typeName)));
    }
    return unit == TimeUnit.DAYS
        ? unit.toMillis(value)
        : Math.floorDiv(value, unit.convert(1, TimeUnit.MILLISECONDS));
  }
}
