package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.syntax.Query;
import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.SqlState;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** Compiles the OVER clauses of one SELECT. */
record WindowCompiler(
    Compilation compilation,
    ExpressionCompiler expressions,
    Map<String, Query.Window> windowsByName) {
  String compileWindow(Query.Window clause) {
    Query.Window window = resolveBase(clause, windowsByName.size());
    StringBuilder sql = new StringBuilder(" OVER (");
    if (!window.partition().isEmpty()) {
      sql.append(
          expressions.compileList(window.partition()).stream()
              .map(Term::formatSortKey)
              .collect(Collectors.joining(", ", "PARTITION BY ", "")));
    }
    List<Term> keys =
        expressions.compileList(window.order().stream().map(Query.SortKey::expression).toList());
    sql.append(formatOrder(window.order(), keys));
    if (window.frame() instanceof Query.Frame frame) {
      sql.append(
          " %s BETWEEN %s AND %s %s"
              .formatted(
                  frame.unit(),
                  compileBound(frame, frame.start(), keys),
                  compileBound(frame, frame.end(), keys),
                  frame.exclusion()));
    }
    return sql.append(')').toString();
  }

  /** {@code terms} has the expression of each of {@code keys}. */
  static String formatOrder(List<Query.SortKey> keys, List<Term> terms) {
    StringJoiner sql = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
    for (int index = 0; index < keys.size(); index++) {
      sql.add(
          terms.get(index).formatSortKey()
              + (keys.get(index).isDescending() ? " DESC" : " ASC")
              + (keys.get(index).hasNullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
    }
    return sql.toString();
  }

  private Query.Window resolveBase(Query.Window window, int maxDepth) {
    if (window.baseName() == null) {
      return window;
    }
    Query.Window named = windowsByName.get(window.baseName());
    if (named == null || maxDepth == 0) {
      throw SqlState.OBJECT_NOT_FOUND.createError(
          "window \"%s\" does not exist", window.baseName());
    }
    Query.Window base = resolveBase(named, maxDepth - 1);
    if (!window.partition().isEmpty()
        || (!window.order().isEmpty() && !base.order().isEmpty())
        || (window.frame() != null && base.frame() != null)) {
      throw SqlState.INVALID_QUERY.createError(
          "cannot override a clause of window \"%s\"", window.baseName());
    }
    return new Query.Window(
        null,
        base.partition(),
        window.order().isEmpty() ? base.order() : window.order(),
        window.frame() == null ? base.frame() : window.frame());
  }

  private String compileBound(Query.Frame frame, Query.Bound bound, List<Term> keys) {
    if (bound.offset() == null) {
      return bound.keywords();
    }
    Casts casts = new Casts(compilation);
    DataType keyType =
        frame.unit().equals("range") && keys.size() == 1 ? keys.getFirst().type() : DataType.INT8;
    boolean isTime = keyType.equals(DataType.TIMESTAMP) || keyType.equals(DataType.TIMESTAMPTZ);
    Term offset =
        casts.coerceTerm(
            expressions.compileExpression(bound.offset()),
            isTime ? DataType.INTERVAL : keyType.isInteger() ? DataType.INT8 : keyType,
            "a frame's offset");
    boolean hasEqualDays =
        keyType.equals(DataType.TIMESTAMP) || compilation.zone instanceof ZoneOffset;
    BigDecimal distance =
        switch (offset.findValue()) {
          case Interval span
              when isTime && span.months() == 0 && (span.days() == 0 || hasEqualDays) ->
              span.computeTotalMicros();
          case Long count when keyType.isInteger() -> BigDecimal.valueOf(count);
          case BigDecimal number when number.scale() <= keyType.scale() -> number;
          case null, default -> null;
        };
    if (distance == null && !offset.isNull()) {
      throw SqlState.NOT_SUPPORTED.createError(
          "this frame offset is not supported for type %s; use a constant integer, or an interval"
              + " in hours or smaller units",
          keyType.formatName());
    }
    if (distance != null && distance.signum() < 0) {
      throw SqlState.INVALID_ARGUMENT.createError("a frame's offset must not be negative");
    }
    // Describe has no value for a parameter, so NULL fails only when the statement runs.
    return (distance == null
            ? "error('a frame offset must not be null')"
            : distance.toPlainString())
        + " "
        + bound.keywords();
  }
}
