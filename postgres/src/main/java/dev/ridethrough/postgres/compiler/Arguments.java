package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.type.Interval;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The values of one call of a {@link JavaFunction}, in the classes of {@link Conversions}. */
final class Arguments {
  private final Compilation compilation;
  private final @Nullable Object[] values;

  Arguments(Compilation compilation, @Nullable Object[] values) {
    this.compilation = compilation;
    this.values = values;
  }

  int countValues() {
    return values.length;
  }

  @Nullable Object findValue(int index) {
    return values[index];
  }

  Object getValue(int index) {
    return Objects.requireNonNull(values[index]);
  }

  long getLong(int index) {
    return (Long) getValue(index);
  }

  double getDouble(int index) {
    return (Double) getValue(index);
  }

  BigDecimal getNumber(int index) {
    return (BigDecimal) getValue(index);
  }

  String getText(int index) {
    return (String) getValue(index);
  }

  Interval getInterval(int index) {
    return (Interval) getValue(index);
  }

  List<?> getList(int index) {
    return (List<?>) getValue(index);
  }

  ZoneId getSessionZone() {
    return compilation.zone;
  }

  void checkCancellation() {
    compilation.context.cancellation().checkCancellation();
  }
}
