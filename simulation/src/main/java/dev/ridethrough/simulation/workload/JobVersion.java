package dev.ridethrough.simulation.workload;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A file of a job that is updated.
 *
 * @param discardedNames the queries that the request for this file discards
 */
public record JobVersion(
    JobSpec job,
    String yaml,
    Budget budget,
    SequencedMap<String, QuerySpec> queries,
    Set<String> discardedNames) {
  private static final String EXTRA_COLUMN = ", extra: INT";
  private static final int MAX_QUERY_COUNT = 4;
  private static final int MAX_MULTIPLIED_PARTITION_COUNT = 16;
  private static final Pattern COUNTS =
      Pattern.compile("partitions: (\\d+)\\s+log_partitions: (\\d+)");

  /** Few names, so that those of removed queries are used again. */
  private static final int NAME_COUNT = 7;

  public static JobVersion fromSubmission(JobSpec job) {
    SequencedMap<String, QuerySpec> queries = new LinkedHashMap<>();
    job.queries().forEach(query -> queries.put("query_" + queries.size(), query));
    return new JobVersion(
        job, job.yaml(), new Budget(job.relativeBudget(), job.absoluteBudget()), queries, Set.of());
  }

  /** Draws a successor with any number of changes. */
  public JobVersion drawUpdate(RandomGenerator random) {
    boolean hasExtra = yaml.contains(EXTRA_COLUMN) || random.nextInt(3) == 0;
    SequencedMap<String, QuerySpec> newQueries = new LinkedHashMap<>(queries);
    // A slide that ends no window of any query leaves its later rows on time.
    boolean replacesQueries = job.favorsUpdates() && random.nextBoolean();
    newQueries.keySet().removeIf(_ -> replacesQueries || random.nextInt(4) == 0);
    Set<String> discarded = new TreeSet<>(queries.keySet());
    discarded.removeIf(
        name -> newQueries.containsKey(name) || (!replacesQueries && random.nextInt(3) > 0));
    while (newQueries.isEmpty()
        || (!replacesQueries && newQueries.size() < MAX_QUERY_COUNT && random.nextBoolean())) {
      String name = "query_" + random.nextInt(NAME_COUNT);
      QuerySpec query = drawQuery(drawWindow(replacesQueries, random), hasExtra, random);
      QuerySpec running = queries.get(name);
      if (running == null || (discarded.contains(name) && !haveSameColumns(query, running))) {
        newQueries.put(name, query);
      }
    }
    Budget newBudget = random.nextBoolean() ? budget : drawBudget(random);
    StringBuilder text =
        new StringBuilder(
            drawLayout(drawTiming(formatSettings(hasExtra, newBudget, random), random), random));
    newQueries.forEach((name, query) -> text.append(query.formatYaml(name)));
    text.append("# ").append(random.nextLong()).append('\n');
    return new JobVersion(job, text.toString(), newBudget, newQueries, discarded);
  }

  private String formatSettings(boolean hasExtra, Budget newBudget, RandomGenerator random) {
    // The added column is not the last of the file.
    return job.yaml()
            .substring(0, job.yaml().indexOf("queries:\n"))
            .replace("area: INT", "area: INT" + (hasExtra ? EXTRA_COLUMN : ""))
            .replace(
                "event_time: ts",
                "event_time: ts" + (hasExtra ? "\n  optional_columns: [extra]" : ""))
            .replaceFirst("error_budget: .*", "error_budget: " + newBudget.formatYaml())
            .replace("retention: 3s", "retention: " + Draws.drawElement(random, "3s", "5s", "1h"))
        + (job.hasTables() && random.nextBoolean() ? TableJoins.SPARE_TABLE : "")
        + Draws.drawElement(random, "", "recovery: {delay_target: 1600ms}\n")
        + "queries:\n";
  }

  /** A job without tables takes no draw, so that its seed keeps its other choices. */
  private String drawTiming(String settings, RandomGenerator random) {
    return job.hasTables()
        ? settings
            .replaceFirst(
                "watermark_delay: .*",
                "watermark_delay: %dms".formatted(Draws.drawElement(random, 0, 200, 500, 1_500)))
            .replaceFirst(
                "producer_timeout: .*",
                "producer_timeout: %ds".formatted(Draws.drawElement(random, 1, 3, 10)))
        : settings;
  }

  /** Keeps this version's counts, or raises them. */
  private String drawLayout(String settings, RandomGenerator random) {
    Matcher counts = COUNTS.matcher(yaml);
    if (!counts.find()) {
      throw new IllegalStateException("the job file has no partition counts: " + yaml);
    }
    int partitionCount = Integer.parseInt(counts.group(1));
    int logPartitionCount = Integer.parseInt(counts.group(2));
    if (partitionCount <= MAX_MULTIPLIED_PARTITION_COUNT && random.nextInt(3) == 0) {
      logPartitionCount =
          random.nextInt(logPartitionCount, Math.min(partitionCount, 2 * logPartitionCount) + 1);
      partitionCount *= Draws.drawElement(random, 1, 2, 2, 3, 4);
    }
    return COUNTS
        .matcher(settings)
        .replaceFirst(
            "partitions: %d\n  log_partitions: %d".formatted(partitionCount, logPartitionCount));
  }

  private WindowShape drawWindow(boolean isHopping, RandomGenerator random) {
    if (isHopping) {
      return new WindowShape(1_000L * random.nextInt(4, 10), 1_000, 0, ZoneOffset.UTC);
    }
    return job.calendarZone() == null
        ? WindowShape.drawShape(1_000L * random.nextInt(1, 3), job.favorsApproximation(), random)
        : WindowShape.drawCalendarShape(job.calendarZone(), random);
  }

  private QuerySpec drawQuery(WindowShape window, boolean hasExtra, RandomGenerator random) {
    // A copy shares the aggregation of a running query.
    QuerySpec query =
        random.nextInt(3) == 0
            ? Draws.drawFromList(random, List.copyOf(queries.values()))
            : JobSpec.drawQuery(window, job.hasTables(), random);
    List<Row.Field> fields = new ArrayList<>(query.groupFields());
    if (hasExtra && !fields.contains(Row.Field.EXTRA) && random.nextInt(3) == 0) {
      fields.add(Row.Field.EXTRA);
    }
    List<QuerySpec.Aggregate> aggregates = new ArrayList<>(query.aggregates());
    if (random.nextInt(4) == 0) {
      aggregates.add(QuerySpec.Aggregate.SUM_QUOTIENTS);
    }
    return new QuerySpec(
        window,
        query.positiveOnly(),
        fields,
        aggregates,
        query.minRowCount(),
        query.ranking(),
        query.join());
  }

  /** Two queries of other columns are certain to differ for the planner too. */
  private static boolean haveSameColumns(QuerySpec first, QuerySpec second) {
    return first.aggregates().equals(second.aggregates())
        && first.groupFields().equals(second.groupFields());
  }

  private Budget drawBudget(RandomGenerator random) {
    String percent =
        job.favorsApproximation()
            ? Draws.drawElement(random, "2", "10", "50")
            : Draws.drawElement(random, "0", "0.5", "2", "50");
    return new Budget(
        new BigDecimal(percent).movePointLeft(2),
        BigDecimal.valueOf(Draws.drawElement(random, 0, 0, 3, 1_000)));
  }
}
