package dev.ridethrough.sqloracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A job and its records, both a function of a seed. The records have NULLs, negative values, ties,
 * keys that change group, and a few keys that are far busier than the rest.
 *
 * @param records in order of event time, with values in the order of {@link #COLUMN_NAMES}
 */
public record GeneratedJob(
    long seed,
    String partitionKey,
    List<GeneratedQuery> queries,
    List<List<@Nullable Object>> records) {
  /** The first event time, which is a multiple of every generated slide. */
  public static final long START_MILLIS = 1_700_000_040_000L;

  public static final long END_MILLIS = START_MILLIS + 12_000;
  static final List<String> COLUMN_NAMES =
      List.of("ts", "id", "name", "region", "tag", "flag", "amount", "price", "quantity");
  private static final List<String> TAGS = List.of("a", "B", "b", "ba", "zäa", "日本");

  public static GeneratedJob generateJob(long seed, int queryCount, int recordCount) {
    return generateJob(seed, queryCount, recordCount, false);
  }

  /** If {@code isComposite}, the queries combine several aggregations. */
  public static GeneratedJob generateJob(
      long seed, int queryCount, int recordCount, boolean isComposite) {
    SplittableRandom random = new SplittableRandom(seed);
    String partitionKey = random.nextInt(3) == 0 ? "name" : "id";
    List<GeneratedQuery> queries =
        IntStream.range(0, queryCount)
            .mapToObj(
                index ->
                    isComposite
                        ? new CompositeQueryGenerator(random, partitionKey)
                            .generateQuery("q" + index)
                        : new QueryGenerator(random, partitionKey).generateQuery("q" + index))
            .toList();
    long[] ids = random.longs(2 + random.nextInt(recordCount / 4)).toArray();
    int negativePercent = List.of(0, 5, 50).get(random.nextInt(3));
    List<List<@Nullable Object>> records = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      long timeMillis = START_MILLIS + (END_MILLIS - START_MILLIS) * index / recordCount;
      records.add(generateRecord(random, timeMillis, ids, negativePercent));
    }
    return new GeneratedJob(seed, partitionKey, queries, records);
  }

  /** Returns the job file, followed by {@code extraSections}. */
  public String formatJobFile(String name, int partitionCount, String extraSections) {
    String header =
        """
        name: %s
        source:
          name: events
          columns: {ts: TIMESTAMP, id: BIGINT, name: VARCHAR, region: INT, tag: VARCHAR,
                    flag: BOOLEAN, amount: BIGINT, price: "DECIMAL(10,2)", quantity: INT}
          %s
          event_time: ts
          partitions: %d
        queries:
        """
            .formatted(
                name, namesPartitionKey() ? "partition_key: " + partitionKey : "", partitionCount);
    return header
        + queries.stream().map(GeneratedJob::formatQuery).collect(Collectors.joining())
        + extraSections;
  }

  /** Returns the records with {@code fromMillis <= ts < toMillis}, with a header. */
  public String formatCsv(long fromMillis, long toMillis) {
    StringBuilder csv = new StringBuilder(String.join(",", COLUMN_NAMES)).append('\n');
    for (List<@Nullable Object> record : records) {
      if (record.getFirst() instanceof Long time && time >= fromMillis && time < toMillis) {
        csv.append(
            record.stream()
                .map(value -> value == null ? "" : value.toString())
                .collect(Collectors.joining(",", "", "\n")));
      }
    }
    return csv.toString();
  }

  /** Returns the start of every window of {@code query} that overlaps the records. */
  public static List<Long> listWindowStarts(GeneratedQuery query) {
    long sliceStartMillis =
        START_MILLIS - Math.floorMod(-query.offsetMillis(), query.slideMillis());
    return LongStream.iterate(
            sliceStartMillis - query.sizeMillis() + query.slideMillis(),
            start -> start < END_MILLIS,
            start -> start + query.slideMillis())
        .boxed()
        .toList();
  }

  /** Otherwise the planner chooses a key, which may be NULL. */
  private boolean namesPartitionKey() {
    return seed % 3 != 2;
  }

  private static String formatQuery(GeneratedQuery query) {
    return """
      %s:
        time_zone: %s
        error_budget: {relative: %s%%, absolute: %s}
        sql: |
          %s
    """
        .formatted(
            query.name(),
            query.timeZone(),
            query.relativeBudget().movePointRight(2),
            query.absoluteBudget(),
            query.sql());
  }

  private static List<@Nullable Object> generateRecord(
      SplittableRandom random, long timeMillis, long[] ids, int negativePercent) {
    int idIndex = (int) (ids.length * Math.pow(random.nextDouble(), 2));
    long magnitude = (long) (1000 * Math.pow(200, random.nextDouble()));
    @Nullable Object[] values = {
      timeMillis,
      ids[idIndex],
      "n" + idIndex / 2,
      (long) (random.nextInt(20) == 0 ? random.nextInt(5) : idIndex % 5) - 1,
      TAGS.get(random.nextInt(TAGS.size())),
      random.nextBoolean(),
      random.nextInt(100) < negativePercent ? -magnitude : magnitude,
      BigDecimal.valueOf(random.nextInt(100_000), 2),
      (long) random.nextInt(9)
    };
    for (int index = COLUMN_NAMES.indexOf("region"); index < values.length; index++) {
      if (random.nextInt(12) == 0) {
        values[index] = null;
      }
    }
    return Arrays.asList(values);
  }
}
