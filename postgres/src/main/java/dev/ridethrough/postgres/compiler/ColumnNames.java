package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.syntax.Query;
import dev.ridethrough.postgres.syntax.QueryBody;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The names that PostgreSQL gives columns without an alias. */
final class ColumnNames {
  private static final String UNKNOWN = "?column?";

  private ColumnNames() {}

  static String deriveName(Expression expression) {
    if (findName(expression) instanceof String name) {
      return name;
    }
    return switch (expression) {
      case Expression.Cast cast -> cast.typeName();
      case Expression.Case _ -> "case";
      case Expression.Operator operator when operator.name().equals("[]") ->
          deriveName(operator.operands().getFirst());
      default -> UNKNOWN;
    };
  }

  /** Returns a name that outlasts a cast. */
  private static @Nullable String findName(Expression expression) {
    return switch (expression) {
      case Expression.ColumnName column -> column.name();
      case Expression.FieldSelection field -> field.name();
      case Expression.Call call -> call.name();
      case Expression.Cast cast -> findName(cast.operand());
      case Expression.Case choice -> findName(choice.defaultResult());
      case Expression.ArrayConstructor _ -> "array";
      case Expression.Operator operator when operator.name().equals("[]") ->
          findName(operator.operands().getFirst());
      case Expression.Subquery subquery ->
          subquery.kind() == Expression.Subquery.Kind.SCALAR
              ? deriveFirstName(subquery.query())
              : subquery.kind().name().toLowerCase(Locale.ROOT);
      default -> null;
    };
  }

  private static String deriveFirstName(QueryBody body) {
    return switch (body) {
      case Query query -> deriveFirstName(query.body());
      case QueryBody.SetOperation operation -> deriveFirstName(operation.left());
      case QueryBody.Values _ -> "column1";
      case QueryBody.Select select ->
          select.items().getFirst().alias() instanceof String alias
              ? alias
              : deriveName(select.items().getFirst().expression());
    };
  }
}
