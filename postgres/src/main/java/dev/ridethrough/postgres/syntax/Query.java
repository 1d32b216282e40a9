package dev.ridethrough.postgres.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query as the client has written it. */
public record Query(
    List<CommonTable> commonTables,
    QueryBody body,
    List<SortKey> order,
    @Nullable Expression limit,
    @Nullable Expression offset)
    implements QueryBody {
  /** An entry of WITH. */
  public record CommonTable(Table.Alias alias, Query query) {}

  /** An entry of ORDER BY. */
  public record SortKey(Expression expression, boolean isDescending, boolean hasNullsFirst) {}

  /** The clause after OVER. {@code baseName} refers to an entry of WINDOW. */
  public record Window(
      @Nullable String baseName,
      List<Expression> partition,
      List<SortKey> order,
      @Nullable Frame frame) {}

  /** {@code unit} and {@code exclusion} are keywords, and the latter may be empty. */
  public record Frame(String unit, Bound start, Bound end, String exclusion) {}

  /** {@code keywords} follow the offset, if the bound has one. */
  public record Bound(@Nullable Expression offset, String keywords) {}
}
