package dev.ridethrough.simulation.check;

import dev.ridethrough.simulation.workload.QuerySpec;
import dev.ridethrough.simulation.workload.QuerySpec.Aggregate;
import dev.ridethrough.simulation.workload.QuerySpec.Ranking;
import dev.ridethrough.simulation.workload.Row;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates a query over a list of rows, as plainly as possible, with no code of the product. */
final class Oracle {
  /** One row of a group. {@code member} is null outside a ranking. */
  record ExpectedRow(@Nullable Object member, List<@Nullable BigDecimal> values) {}

  private static final MathContext PRECISION = new MathContext(80);

  private Oracle() {}

  /** Returns each group's rows. A ranking has all its members, in order. */
  static Map<List<@Nullable Object>, List<ExpectedRow>> evaluateQuery(
      QuerySpec query, int amountScale, List<Row> windowRows) {
    Ranking ranking = query.ranking();
    List<Row> rows =
        windowRows.stream()
            .filter(row -> !query.positiveOnly() || (row.amount() != null && row.amount() > 0))
            .toList();
    Map<List<@Nullable Object>, List<ExpectedRow>> groups = new LinkedHashMap<>();
    for (List<Row> cell : groupRows(rows, row -> listCellKey(query, row))) {
      if (cell.size() >= query.minRowCount()) {
        List<@Nullable BigDecimal> values = new ArrayList<>();
        query.aggregates().forEach(each -> values.add(computeAggregate(each, amountScale, cell)));
        Object member = ranking == null ? null : cell.getFirst().getField(ranking.member());
        groups
            .computeIfAbsent(listGroupKey(query, cell.getFirst()), _ -> new ArrayList<>())
            .add(new ExpectedRow(member, values));
      }
    }
    if (ranking != null) {
      groups.values().forEach(members -> members.sort(createRankingOrder(ranking)));
    }
    return groups;
  }

  private static Iterable<List<Row>> groupRows(List<Row> rows, Function<Row, Object> keyFunction) {
    Map<Object, List<Row>> cells = new LinkedHashMap<>();
    rows.forEach(
        row -> cells.computeIfAbsent(keyFunction.apply(row), _ -> new ArrayList<>()).add(row));
    return cells.values();
  }

  private static List<@Nullable Object> listGroupKey(QuerySpec query, Row row) {
    List<@Nullable Object> key = new ArrayList<>();
    query.groupFields().forEach(field -> key.add(row.getField(field)));
    return key;
  }

  private static List<@Nullable Object> listCellKey(QuerySpec query, Row row) {
    List<@Nullable Object> key = listGroupKey(query, row);
    if (query.ranking() != null) {
      key.add(row.getField(query.ranking().member()));
    }
    return key;
  }

  private static @Nullable BigDecimal computeAggregate(
      Aggregate aggregate, int amountScale, List<Row> rows) {
    Stream<BigDecimal> amounts =
        rows.stream()
            .map(Row::amount)
            .filter(Objects::nonNull)
            .map(amount -> BigDecimal.valueOf(amount, amountScale));
    return switch (aggregate) {
      case SUM -> amounts.reduce(BigDecimal::add).orElse(null);
      case MIN -> amounts.reduce(BigDecimal::min).orElse(null);
      case MAX -> amounts.reduce(BigDecimal::max).orElse(null);
      case SUM_QUOTIENTS ->
          rows.stream()
              .filter(row -> row.rowId() % 37 == 0 || row.rowId() % 41 != 0)
              .map(
                  row ->
                      row.rowId() % 37 == 0
                          ? BigDecimal.TWO.pow(63).add(BigDecimal.valueOf(row.rowId()))
                          : BigDecimal.valueOf(100 / (row.rowId() % 41)))
              .reduce(BigDecimal::add)
              .orElse(null);
      case FIRST_AMOUNT, LAST_AMOUNT -> {
        Comparator<Row> order =
            Comparator.comparingLong(Row::timeMillis)
                .thenComparing(row -> Objects.requireNonNull(row.amount()));
        yield rows.stream()
            .filter(row -> row.amount() != null)
            .min(aggregate == Aggregate.FIRST_AMOUNT ? order : order.reversed())
            .map(Row::amount)
            .map(amount -> BigDecimal.valueOf(amount, amountScale))
            .orElse(null);
      }
      case LOWER_MEDIAN -> {
        List<BigDecimal> sorted = amounts.sorted().toList();
        yield sorted.isEmpty() ? null : sorted.get((sorted.size() - 1) / 2);
      }
      case SUM_DOUBLES ->
          amounts
              .map(amount -> new BigDecimal(amount.doubleValue() / 7))
              .reduce(BigDecimal::add)
              .map(sum -> BigDecimal.valueOf(sum.doubleValue()))
              .orElse(null);
      case COUNT_ROWS -> BigDecimal.valueOf(rows.size());
      case COUNT_AMOUNTS -> BigDecimal.valueOf(amounts.count());
      case VAR_POP -> computeVariance(amounts.toList(), 0).map(Oracle::roundQuotient).orElse(null);
      case STDDEV_SAMP ->
          computeVariance(amounts.toList(), 1)
              .map(variance -> roundQuotient(variance.sqrt(PRECISION)))
              .orElse(null);
      case DISTINCT_ITEMS -> countDistinct(rows, Row.Field.ITEM);
      case DISTINCT_TAGS -> countDistinct(rows, Row.Field.TAG);
    };
  }

  /** Sums the squared deviations from the mean, each multiplied by the count to keep it exact. */
  private static Optional<BigDecimal> computeVariance(
      List<BigDecimal> values, int countCorrection) {
    if (values.size() <= countCorrection) {
      return Optional.empty();
    }
    BigDecimal count = BigDecimal.valueOf(values.size());
    BigDecimal sum = values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
    BigDecimal divisor = count.pow(2).multiply(BigDecimal.valueOf(values.size() - countCorrection));
    return values.stream()
        .map(value -> value.multiply(count).subtract(sum).pow(2))
        .reduce(BigDecimal::add)
        .map(total -> total.divide(divisor, PRECISION));
  }

  private static BigDecimal roundQuotient(BigDecimal value) {
    return value.setScale(6, RoundingMode.HALF_UP);
  }

  private static BigDecimal countDistinct(List<Row> rows, Row.Field field) {
    return BigDecimal.valueOf(
        rows.stream().map(row -> row.getField(field)).filter(Objects::nonNull).distinct().count());
  }

  /** NULL values rank last. Ties go to the smaller member, NULL first. */
  private static Comparator<ExpectedRow> createRankingOrder(Ranking ranking) {
    Comparator<BigDecimal> valueOrder =
        ranking.descending() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    return Comparator.<ExpectedRow, @Nullable BigDecimal>comparing(
            row -> row.values().getFirst(), Comparator.nullsLast(valueOrder))
        .thenComparing(ExpectedRow::member, Comparator.nullsFirst(Oracle::compareMembers));
  }

  static int compareKeys(List<@Nullable Object> first, List<@Nullable Object> second) {
    return Arrays.compare(
        first.toArray(), second.toArray(), Comparator.nullsFirst(Oracle::compareMembers));
  }

  /** The order of code points is the order of UTF-8 bytes. */
  private static int compareMembers(Object first, Object second) {
    return first instanceof String text
        ? Arrays.compare(text.codePoints().toArray(), ((String) second).codePoints().toArray())
        : Long.compare((Long) first, (Long) second);
  }
}
