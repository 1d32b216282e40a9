package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.PostgresType;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The source of {@code pg_type}. */
final class SystemTypes {
  private SystemTypes() {}

  /** Returns a VALUES row for each type: its OID, name, size, array OID and SQL name. */
  static String formatRows() {
    return Stream.of(PostgresType.values())
        .map(
            type ->
                "(%d, '%s', %d, %d, '%s')"
                    .formatted(
                        type.getOid(),
                        type.name().toLowerCase(Locale.ROOT),
                        type.getSizeBytes(),
                        type.getArrayOid(),
                        type.getSqlName()))
        .collect(Collectors.joining(", "));
  }
}
