package dev.ridethrough.postgres.value;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The units of {@code extract}, {@code date_trunc} and intervals. */
public final class TimeUnits {
  private static final Map<String, String> UNITS_BY_SPELLING = new HashMap<>();

  static {
    """
    microsecond microseconds usec usecs us
    millisecond milliseconds msec msecs ms
    second seconds sec secs s
    minute minutes min mins m
    hour hours hr hrs h
    day days d
    week weeks w
    month months mon mons
    year years yr yrs y
    decade decades
    century centuries
    millennium millennia\
    """
        .lines()
        .map(line -> List.of(line.split(" ")))
        .forEach(names -> names.forEach(name -> UNITS_BY_SPELLING.put(name, names.getFirst())));
  }

  private TimeUnits() {}

  /** Returns the singular of a unit, and any other name in lower case. */
  public static String resolveUnit(String spelling) {
    String name = spelling.toLowerCase(Locale.ROOT);
    return UNITS_BY_SPELLING.getOrDefault(name, name);
  }

  static PostgresException createUnitError(String unit, String typeName) {
    return SqlState.NOT_SUPPORTED.createError(
        "unit \"%s\" is not supported for type %s", unit, typeName);
  }
}
