package dev.ridethrough.sqloracle;

import dev.ridethrough.sqloracle.GeneratedQuery.Ranking;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates one query. Its keys are named k0, k1, ... and its values v0, v1, ... */
final class QueryGenerator {
  private final RandomGenerator random;
  private final List<SqlText> keys;
  private final List<SqlText> values;
  private final @Nullable SqlText filter;
  private final @Nullable SqlText having;
  private final @Nullable Ranking ranking;

  /** The keys after this many are the members of the ranking. */
  private final int groupKeyCount;

  private final int slideSeconds;
  private final int sizeSeconds;
  private final int offsetSeconds;
  private final String timeZone;

  /** Whether the input has a column with the name of the first value, which repeats a key. */
  private final boolean shadowsAlias;

  private final String memberNullOrder;

  QueryGenerator(RandomGenerator random, String partitionKey) {
    this.random = random;
    timeZone = List.of("UTC", "Asia/Kathmandu", "America/St_Johns").get(random.nextInt(3));
    ExpressionGenerator expressions = new ExpressionGenerator(random, timeZone);
    ranking =
        random.nextBoolean() ? new Ranking(1 + random.nextInt(6), random.nextInt(3) > 0) : null;
    Stream<SqlText> rankedKey =
        ranking != null && random.nextInt(3) > 0
            ? Stream.of(SqlText.fromCommon(partitionKey))
            : Stream.empty();
    keys =
        Stream.concat(Stream.generate(expressions::generateKey).limit(random.nextInt(3)), rankedKey)
            .distinct()
            .toList();
    groupKeyCount = ranking == null || keys.isEmpty() ? keys.size() : random.nextInt(keys.size());
    values = Stream.generate(expressions::generateValue).limit(1 + random.nextInt(3)).toList();
    filter = random.nextInt(3) == 0 ? expressions.generateCondition(2) : null;
    having = random.nextInt(5) == 0 ? expressions.generateHaving(values.getFirst(), "v0") : null;
    shadowsAlias = !keys.isEmpty() && random.nextInt(3) == 0;
    memberNullOrder = random.nextInt(3) == 0 ? "NULLS LAST" : "NULLS FIRST";
    slideSeconds = 2 * (1 + random.nextInt(3));
    sizeSeconds = slideSeconds * (random.nextBoolean() ? 1 : 2 + random.nextInt(2));
    offsetSeconds = random.nextInt(3) == 0 ? random.nextInt(-7, 8) : 0;
  }

  GeneratedQuery generateQuery(String name) {
    return new GeneratedQuery(
        name,
        writeSubjectSql(),
        writeReferenceSql(),
        sizeSeconds * 1000L,
        slideSeconds * 1000L,
        offsetSeconds * 1000L,
        timeZone,
        BigDecimal.valueOf(List.of(5, 20, 100).get(random.nextInt(3)), 3),
        BigDecimal.valueOf(random.nextInt(3) == 0 ? 500 : 0),
        listNames("k", 0, groupKeyCount),
        listNames("k", groupKeyCount, keys.size()),
        listNames("v", 0, values.size()),
        ranking);
  }

  private String writeSubjectSql() {
    String sizeAndOffset =
        "INTERVAL '%d' SECOND".formatted(sizeSeconds)
            + (offsetSeconds == 0 ? "" : ", INTERVAL '%d' SECOND".formatted(offsetSeconds));
    String window =
        sizeSeconds == slideSeconds
            ? "TUMBLE(TABLE events, DESCRIPTOR(ts), %s)".formatted(sizeAndOffset)
            : "HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '%d' SECOND, %s)"
                .formatted(slideSeconds, sizeAndOffset);
    String aggregation =
        "SELECT window_start, window_end%s%s FROM %s%s GROUP BY window_start, window_end%s%s"
            .formatted(
                appendItems(keys.size(), index -> keys.get(index).subject() + " AS k" + index),
                appendItems(values.size(), index -> values.get(index).subject() + " AS v" + index),
                shadowsAlias
                    ? "(SELECT *, %s AS v0 FROM TABLE(%s))"
                        .formatted(keys.getFirst().subject(), window)
                    : "TABLE(%s)".formatted(window),
                filter == null ? "" : " WHERE " + filter.subject(),
                appendItems(keys.size(), this::formatGroupItem),
                having == null ? "" : " HAVING " + having.subject());
    if (ranking == null) {
      return aggregation;
    }
    boolean nested = random.nextBoolean();
    String rowNumber =
        "ROW_NUMBER() OVER (PARTITION BY window_start, window_end%s ORDER BY %s %s%s)"
            .formatted(
                appendItems(groupKeyCount, index -> "k" + index),
                nested || random.nextBoolean() ? "v0" : values.getFirst().subject(),
                ranking.descending() ? "DESC" : "ASC",
                memberNullOrder.equals("NULLS FIRST")
                    ? ""
                    : appendItems(
                        keys.size() - groupKeyCount,
                        index -> "k" + (groupKeyCount + index) + " NULLS LAST"));
    return nested
        ? "SELECT * FROM (SELECT *, %s AS rownum FROM (%s)) WHERE rownum <= %d"
            .formatted(rowNumber, aggregation, ranking.limit())
        : "%s QUALIFY %s <= %d".formatted(aggregation, rowNumber, ranking.limit());
  }

  /** A number in GROUP BY would be a column number. */
  private String formatGroupItem(int index) {
    String key = keys.get(index).subject();
    return key.matches("\\d+") ? "k" + index : key;
  }

  private String writeReferenceSql() {
    String keyList = appendItems(keys.size(), index -> "k" + index);
    String order =
        ranking == null
            ? ""
            : " ORDER BY v0 %s NULLS LAST%s"
                .formatted(
                    ranking.descending() ? "DESC" : "ASC",
                    appendItems(keys.size(), index -> "k" + index + " ASC " + memberNullOrder));
    String rows =
        "SELECT *, 0 * ts AS constant_key%s FROM events WHERE ts >= $START AND ts < $END AND %s"
            .formatted(
                appendItems(keys.size(), index -> keys.get(index).reference() + " AS k" + index),
                filter == null ? "TRUE" : filter.reference());
    // H2 2.4.240 sizes a group's state by the SELECT list, and reads past its end if a FILTER
    // skips an aggregate. The padding has one item for each aggregate that a query can have.
    String padding = ", 0".repeat(30);
    return "SELECT constant_key%s%s FROM (%s) GROUP BY constant_key%s%s%s"
        .formatted(
            padding + keyList,
            appendItems(values.size(), index -> values.get(index).reference() + " AS v" + index),
            rows,
            keyList,
            having == null ? "" : " HAVING " + having.reference(),
            order);
  }

  private static String appendItems(int count, IntFunction<String> formatter) {
    return IntStream.range(0, count)
        .mapToObj(index -> ", " + formatter.apply(index))
        .collect(Collectors.joining());
  }

  private static List<String> listNames(String prefix, int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex).mapToObj(index -> prefix + index).toList();
  }
}
