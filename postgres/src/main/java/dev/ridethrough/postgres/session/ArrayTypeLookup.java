package dev.ridethrough.postgres.session;

import java.util.regex.Pattern;

/**
 * The statement with which asyncpg looks up an array type before it sends a list. It follows
 * domains, ranges and composite types with WITH RECURSIVE. The catalog has none of those, and
 * asyncpg knows every element type, so a plain query of {@code pg_type} replaces it.
 */
final class ArrayTypeLookup {
  /** Takes the OIDs of the array types. */
  static final String REPLACEMENT_SQL =
      """
      SELECT typarray AS oid, 'pg_catalog' AS ns, '_' || typname AS name, typtype AS kind,
        NULL AS basetype, oid AS elemtype, typdelim AS elemdelim, NULL AS range_subtype,
        NULL AS attrtypoids, NULL AS attrnames, 0 AS depth, NULL AS basetype_name,
        format_type(oid, NULL) AS elemtype_name, NULL AS range_subtype_name
      FROM pg_catalog.pg_type WHERE typarray = ANY($1)
      """;

  private static final Pattern START =
      Pattern.compile(
          "WITH RECURSIVE typeinfo_tree\\(\\s*oid, ns, name, kind, basetype, elemtype, elemdelim,"
              + "\\s*range_subtype, attrtypoids, attrnames, depth\\)");

  private ArrayTypeLookup() {}

  static boolean matchesSql(String sql) {
    return START.matcher(sql).lookingAt() && sql.contains("ti.oid = any($1::oid[])");
  }
}
