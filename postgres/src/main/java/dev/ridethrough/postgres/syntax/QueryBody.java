package dev.ridethrough.postgres.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The part of a query between WITH and ORDER BY. */
public sealed interface QueryBody
    permits Query, QueryBody.Select, QueryBody.Values, QueryBody.SetOperation {
  /** {@code distinctKeys} is null without DISTINCT, and empty without DISTINCT ON. */
  record Select(
      @Nullable List<Expression> distinctKeys,
      List<Item> items,
      @Nullable Table from,
      @Nullable Expression where,
      List<Expression> groupKeys,
      @Nullable Expression having,
      Map<String, Query.Window> windowsByName)
      implements QueryBody {}

  /** An entry of the select list. */
  record Item(Expression expression, @Nullable String alias) {}

  /** VALUES. */
  record Values(List<List<Expression>> rows) implements QueryBody {}

  /** {@code operator} is union, intersect or except. */
  record SetOperation(String operator, boolean isAll, QueryBody left, QueryBody right)
      implements QueryBody {}
}
