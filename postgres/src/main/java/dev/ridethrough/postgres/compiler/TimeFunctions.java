package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;
import static dev.ridethrough.postgres.compiler.DataType.DATE;
import static dev.ridethrough.postgres.compiler.DataType.FLOAT8;
import static dev.ridethrough.postgres.compiler.DataType.INT4;
import static dev.ridethrough.postgres.compiler.DataType.INTERVAL;
import static dev.ridethrough.postgres.compiler.DataType.NUMERIC;
import static dev.ridethrough.postgres.compiler.DataType.TEXT;
import static dev.ridethrough.postgres.compiler.DataType.TIMESTAMP;
import static dev.ridethrough.postgres.compiler.DataType.TIMESTAMPTZ;

import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Numerics;
import dev.ridethrough.postgres.value.TimeLiterals;
import dev.ridethrough.postgres.value.TimeUnits;
import dev.ridethrough.postgres.value.Timestamps;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;

/** The functions and operators of dates, times and intervals. */
final class TimeFunctions {
  /** TimescaleDB's buckets start on this Monday. */
  private static final long BUCKET_ORIGIN_MICROS =
      LocalDate.of(2000, 1, 3).toEpochDay() * Interval.DAY_MICROS;

  private TimeFunctions() {}

  static void addFunctions(FunctionTable table) {
    addTimestampFunctions(table, TIMESTAMP, _ -> ZoneOffset.UTC);
    addTimestampFunctions(table, TIMESTAMPTZ, Arguments::getSessionZone);
    addDateFunctions(table);
    addIntervalFunctions(table);
    addConstructors(table);
    table.addJava(
        "timezone",
        List.of(TEXT, TIMESTAMPTZ),
        TIMESTAMP,
        each ->
            Timestamps.convertToLocal(each.getLong(1), TimeLiterals.resolveZone(each.getText(0))));
    table.addJava(
        "timezone",
        List.of(TEXT, TIMESTAMP),
        TIMESTAMPTZ,
        each ->
            Timestamps.resolveLocal(
                Timestamps.convertToFields(each.getLong(1), ZoneOffset.UTC),
                TimeLiterals.resolveZone(each.getText(0))));
    table.addJava(
        "date_trunc",
        List.of(TEXT, TIMESTAMPTZ, TEXT),
        TIMESTAMPTZ,
        each ->
            Timestamps.truncateTime(
                each.getText(0), each.getLong(1), TimeLiterals.resolveZone(each.getText(2))));
    addExtraction(
        table, TIMESTAMP, each -> Timestamps.extractField(each.getText(0), each.getLong(1), null));
    addExtraction(
        table,
        TIMESTAMPTZ,
        each -> Timestamps.extractField(each.getText(0), each.getLong(1), each.getSessionZone()));
    addExtraction(
        table,
        INTERVAL,
        each -> Timestamps.extractIntervalField(each.getText(0), each.getInterval(1)));
    for (DataType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      table.addJava("isfinite", List.of(type), BOOL, _ -> true);
    }
  }

  private static void addTimestampFunctions(
      FunctionTable table, DataType type, Function<Arguments, ZoneId> zones) {
    table.addJava(
        "+",
        List.of(type, INTERVAL),
        type,
        each -> Timestamps.addInterval(each.getLong(0), each.getInterval(1), zones.apply(each)));
    table.addJava(
        "+",
        List.of(INTERVAL, type),
        type,
        each -> Timestamps.addInterval(each.getLong(1), each.getInterval(0), zones.apply(each)));
    table.addJava(
        "-",
        List.of(type, INTERVAL),
        type,
        each ->
            Timestamps.addInterval(
                each.getLong(0), each.getInterval(1).negateInterval(), zones.apply(each)));
    table.addJava(
        "-",
        List.of(type, type),
        INTERVAL,
        each -> Timestamps.computeDifference(each.getLong(0), each.getLong(1)));
    table.addJava(
        "age",
        List.of(type, type),
        INTERVAL,
        each -> Timestamps.computeAge(each.getLong(0), each.getLong(1), zones.apply(each)));
    table.addJava(
        "date_trunc",
        List.of(TEXT, type),
        type,
        each -> Timestamps.truncateTime(each.getText(0), each.getLong(1), zones.apply(each)));
    table.addJava(
        "date_bin",
        List.of(INTERVAL, type, type),
        type,
        each -> Timestamps.findBinStart(each.getInterval(0), each.getLong(1), each.getLong(2)));
    table.addJava(
        "time_bucket",
        List.of(INTERVAL, type, type),
        type,
        each -> Timestamps.findBinStart(each.getInterval(0), each.getLong(1), each.getLong(2)));
    table.addJava(
        "time_bucket",
        List.of(INTERVAL, type),
        type,
        each ->
            Timestamps.findBinStart(each.getInterval(0), each.getLong(1), BUCKET_ORIGIN_MICROS));
    table.addFunction(
        "date",
        List.of(type),
        DATE,
        (compilation, arguments) -> new Casts(compilation).convertTerm(arguments.getFirst(), DATE));
  }

  private static void addDateFunctions(FunctionTable table) {
    table.addJava(
        "+", List.of(DATE, INT4), DATE, each -> checkDate(each.getLong(0) + each.getLong(1)));
    table.addJava(
        "+", List.of(INT4, DATE), DATE, each -> checkDate(each.getLong(0) + each.getLong(1)));
    table.addJava(
        "-", List.of(DATE, INT4), DATE, each -> checkDate(each.getLong(0) - each.getLong(1)));
    table.addJava("-", List.of(DATE, DATE), INT4, each -> each.getLong(0) - each.getLong(1));
    table.addJava(
        "+",
        List.of(DATE, INTERVAL),
        TIMESTAMP,
        each -> addToDate(each.getLong(0), each.getInterval(1)));
    table.addJava(
        "+",
        List.of(INTERVAL, DATE),
        TIMESTAMP,
        each -> addToDate(each.getLong(1), each.getInterval(0)));
    table.addJava(
        "-",
        List.of(DATE, INTERVAL),
        TIMESTAMP,
        each -> addToDate(each.getLong(0), each.getInterval(1).negateInterval()));
    table.addFunction("date", List.of(DATE), DATE, (_, arguments) -> arguments.getFirst());
    table.addJava(
        "extract",
        List.of(TEXT, DATE),
        DataType.createNumeric(0),
        each -> Timestamps.extractDateField(each.getText(0), each.getLong(1)));
    table.addJava(
        "date_part",
        List.of(TEXT, DATE),
        FLOAT8,
        each ->
            Timestamps.extractField(each.getText(0), each.getLong(1) * Interval.DAY_MICROS, null)
                .doubleValue());
  }

  private static void addIntervalFunctions(FunctionTable table) {
    List<DataType> two = List.of(INTERVAL, INTERVAL);
    table.addJava(
        "date_trunc",
        List.of(TEXT, INTERVAL),
        INTERVAL,
        each -> Timestamps.truncateInterval(each.getText(0), each.getInterval(1)));
    table.addJava("+", two, INTERVAL, each -> each.getInterval(0).addInterval(each.getInterval(1)));
    table.addJava(
        "-",
        two,
        INTERVAL,
        each -> each.getInterval(0).addInterval(each.getInterval(1).negateInterval()));
    table.addJava("-", List.of(INTERVAL), INTERVAL, each -> each.getInterval(0).negateInterval());
    table.addJava(
        "*",
        List.of(INTERVAL, FLOAT8),
        INTERVAL,
        each -> each.getInterval(0).scaleFields(field -> field * each.getDouble(1)));
    table.addJava(
        "*",
        List.of(FLOAT8, INTERVAL),
        INTERVAL,
        each -> each.getInterval(1).scaleFields(field -> field * each.getDouble(0)));
    table.addJava(
        "/",
        List.of(INTERVAL, FLOAT8),
        INTERVAL,
        each -> {
          Numerics.checkDivisor(each.getDouble(1) == 0);
          return each.getInterval(0).scaleFields(field -> field / each.getDouble(1));
        });
  }

  private static void addConstructors(FunctionTable table) {
    List<DataType> fields = List.of(INT4, INT4, INT4, INT4, INT4, FLOAT8);
    table.addJava(
        "make_date",
        List.of(INT4, INT4, INT4),
        DATE,
        each -> checkDate(createDate(each).toEpochDay()));
    table.addJava("make_timestamp", fields, TIMESTAMP, each -> createTime(each, ZoneOffset.UTC));
    table.addJava(
        "make_timestamptz", fields, TIMESTAMPTZ, each -> createTime(each, each.getSessionZone()));
    table.addJava(
        "to_timestamp",
        List.of(FLOAT8),
        TIMESTAMPTZ,
        each -> {
          // PostgreSQL rounds the microseconds since 2000.
          long originSeconds = Timestamps.ORIGIN_MICROS / Interval.SECOND_MICROS;
          double micros = Math.rint((each.getDouble(0) - originSeconds) * Interval.SECOND_MICROS);
          return Timestamps.checkRange(
              Math.addExact(
                  Double.isNaN(micros) ? Long.MIN_VALUE : (long) micros, Timestamps.ORIGIN_MICROS));
        });
  }

  private static void addExtraction(
      FunctionTable table, DataType type, Function<Arguments, BigDecimal> extractor) {
    table.addJava(
        "date_part", List.of(TEXT, type), FLOAT8, each -> extractor.apply(each).doubleValue());
    table.addFunction(
        "extract",
        List.of(TEXT, type),
        NUMERIC,
        (compilation, arguments) -> {
          DataType result =
              arguments.getFirst().findValue() instanceof String unit
                  ? switch (TimeUnits.resolveUnit(unit)) {
                    case "epoch", "second" -> DataType.createNumeric(6);
                    case "millisecond" -> DataType.createNumeric(3);
                    default -> DataType.createNumeric(0);
                  }
                  : NUMERIC;
          return compilation.callJava(extractor, result, arguments, extractor::apply);
        });
  }

  private static long addToDate(long epochDay, Interval interval) {
    return Timestamps.addInterval(epochDay * Interval.DAY_MICROS, interval, ZoneOffset.UTC);
  }

  private static long checkDate(long epochDay) {
    return Timestamps.checkRange(Math.multiplyExact(epochDay, Interval.DAY_MICROS))
        / Interval.DAY_MICROS;
  }

  private static LocalDate createDate(Arguments fields) {
    return LocalDate.of((int) fields.getLong(0), (int) fields.getLong(1), (int) fields.getLong(2));
  }

  private static long createTime(Arguments fields, ZoneId zone) {
    double seconds = fields.getDouble(5);
    if (!(seconds >= 0 && seconds <= 60)) {
      throw SqlState.TIME_OUT_OF_RANGE.createError("seconds=%s is out of range", seconds);
    }
    return Timestamps.resolveLocal(
        createDate(fields)
            .atTime((int) fields.getLong(3), (int) fields.getLong(4))
            .plus((long) Math.rint(seconds * Interval.SECOND_MICROS), ChronoUnit.MICROS),
        zone);
  }
}
