package dev.ridethrough.simulation.workload;

import dev.ridethrough.simulation.workload.QuerySpec.Aggregate;
import dev.ridethrough.simulation.workload.Row.Field;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A random job: its job file, and what the oracle needs to know about it.
 *
 * @param favorsApproximation whether the job and its input are drawn so that backups are frequent
 *     and lossy
 * @param favorsOmission whether they are also drawn so that backups can omit values
 * @param bulk whether the input is a fast backfill with thousands of panes, and some windows are
 *     long
 * @param calendarZone if not null, the input is a backfill of several days around a clock change of
 *     this zone, and the windows are hours or days long
 * @param latenessMillis the allowed lateness, or 0
 * @param expiresResults whether the retention of results is shorter than the simulation
 * @param favorsUpdates whether its panes are split, updates often replace its queries by a hopping
 *     one, and rows arrive behind the watermark even without lateness
 */
public record JobSpec(
    String name,
    String yaml,
    boolean favorsApproximation,
    boolean favorsOmission,
    boolean bulk,
    @Nullable ZoneId calendarZone,
    boolean throttlesReplay,
    boolean expiresResults,
    long latenessMillis,
    boolean hasTables,
    boolean favorsUpdates,
    boolean hasTextItems,
    int amountScale,
    BigDecimal relativeBudget,
    BigDecimal absoluteBudget,
    List<QuerySpec> queries) {
  private static final String TEMPLATE =
      """
      name: %s
      source:
        name: events
        columns: {row_id: BIGINT, item: %s, area: INT, tag: VARCHAR, ts: TIMESTAMP, amount: '%s'}
        partition_key: item
        event_time: ts
        watermark_delay: %dms
        producer_timeout: %ds
        partitions: %d
        log_partitions: %d
      error_budget: {relative: %s%%, absolute: %d}
      backup: {mode: %s, interval: %dms}
      merge: {fan_in: %d}
      """;

  public static JobSpec drawJob(
      String name,
      int workerCount,
      boolean favorsApproximation,
      boolean favorsOmission,
      boolean allowsLateness,
      boolean hasTables,
      boolean favorsUpdates,
      RandomGenerator random) {
    boolean bulk = random.nextInt(500) == 0 && workerCount < 10;
    ZoneId calendarZone =
        !bulk && !favorsUpdates && random.nextInt(10) == 0 ? WindowShape.drawZone(random) : null;
    boolean hasTextItems = random.nextInt(4) == 0;
    int amountScale = random.nextInt(4) == 0 ? 2 : 0;
    int partitionCount = 1 + random.nextInt(2 * workerCount + 2);
    String relativePercent =
        favorsApproximation
            ? Draws.drawElement(random, "2", "10", "50")
            : Draws.drawElement(random, "0", "0", "0.5", "2", "10", "50");
    int absoluteBudget = Draws.drawElement(random, 0, 0, 0, 3, 1_000);
    int watermarkDelayMillis = Draws.drawElement(random, 0, 200, 500, 1_500);
    int producerTimeoutSeconds = Draws.drawElement(random, 1, 3, 10);
    int backupIntervalMillis =
        favorsApproximation ? 250 : Draws.drawElement(random, 200, 1_000, 3_000);
    String backupMode = favorsOmission ? "adaptive" : drawBackupMode(favorsApproximation, random);
    int fanIn = workerCount > 100 ? 64 : Draws.drawElement(random, 2, 3, 64, 64);
    StringBuilder yaml =
        new StringBuilder(
            TEMPLATE.formatted(
                name,
                hasTextItems ? "VARCHAR" : "BIGINT",
                amountScale == 0 ? "BIGINT" : "DECIMAL(18,2)",
                watermarkDelayMillis,
                producerTimeoutSeconds,
                partitionCount,
                1 + random.nextInt(Math.min(partitionCount, 3 + workerCount / 30)),
                relativePercent,
                absoluteBudget,
                backupMode,
                backupIntervalMillis,
                fanIn));
    boolean throttlesReplay =
        random.nextInt(3) == 0 || (favorsApproximation && backupMode.equals("adaptive"));
    if (throttlesReplay) {
      int rowsPerSecond = favorsApproximation ? 200 : Draws.drawElement(random, 200, 1_000, 5_000);
      rowsPerSecond *= bulk ? 25 : 1;
      yaml.append("replay: {max_records_per_second: %d}\n".formatted(rowsPerSecond));
    }
    boolean expiresResults = random.nextInt(8) == 0;
    yaml.append(expiresResults ? "results: {retention: 3s}\n" : "");
    yaml.append(hasTables ? TableJoins.formatTables(hasTextItems) : "").append("queries:\n");
    List<QuerySpec> queries = new ArrayList<>();
    int paneSeconds = Draws.drawElement(random, 1, 1, 2);
    for (int index = random.nextInt(bulk ? 1 : 0, 3); index >= 0; index--) {
      long queryPaneMillis = paneSeconds * (bulk && index > 0 ? 600_000L : 1_000L);
      WindowShape window =
          calendarZone == null
              ? WindowShape.drawShape(queryPaneMillis, favorsApproximation, random)
              : WindowShape.drawCalendarShape(calendarZone, random);
      QuerySpec query =
          favorsOmission && index == 0
              ? drawMemberQuery(window, random)
              : drawQuery(window, hasTables, random);
      yaml.append(query.formatYaml("query_" + queries.size()));
      queries.add(query);
    }
    long latenessMillis =
        allowsLateness ? addLateness(yaml, bulk, calendarZone != null, random) : 0;
    return new JobSpec(
        name,
        yaml.toString(),
        favorsApproximation,
        favorsOmission,
        bulk,
        calendarZone,
        throttlesReplay,
        expiresResults,
        latenessMillis,
        hasTables,
        favorsUpdates,
        hasTextItems,
        amountScale,
        new BigDecimal(relativePercent).movePointLeft(2),
        BigDecimal.valueOf(absoluteBudget),
        List.copyOf(queries));
  }

  /** Adds the settings to {@code yaml}, and returns the allowed lateness. */
  private static long addLateness(
      StringBuilder yaml, boolean bulk, boolean hasCalendarWindows, RandomGenerator random) {
    long unitMillis = hasCalendarWindows ? 3_600_000 : bulk ? 100_000 : 1_000;
    long latenessMillis = unitMillis * Draws.drawElement(random, 1, 4, 10, 13, 24, 40) / 2;
    yaml.insert(
        yaml.indexOf("  producer_timeout"),
        "  allowed_lateness: %dms\n  revision_interval: %ds\n"
            .formatted(latenessMillis, Draws.drawElement(random, 1, 1, 3, 10)));
    return latenessMillis;
  }

  private static String drawBackupMode(boolean favorsApproximation, RandomGenerator random) {
    if (favorsApproximation) {
      return Draws.drawElement(random, "adaptive", "fixed_interval");
    }
    return random.nextBoolean()
        ? "adaptive"
        : Draws.drawElement(random, "full", "none", "fixed_interval", "fixed_divergence");
  }

  /** Draws a ranking or distinct count of the partition key, whose backups may omit values. */
  private static QuerySpec drawMemberQuery(WindowShape window, RandomGenerator random) {
    boolean ranked = random.nextInt(4) > 0;
    return new QuerySpec(
        window,
        false,
        random.nextBoolean() ? List.of(Field.AREA) : List.of(),
        List.of(ranked ? Aggregate.SUM : Aggregate.DISTINCT_ITEMS),
        1,
        ranked
            ? new QuerySpec.Ranking(Field.ITEM, random.nextInt(4) > 0, random.nextInt(1, 6))
            : null,
        TableJoins.Kind.NONE);
  }

  static QuerySpec drawQuery(WindowShape window, boolean hasTables, RandomGenerator random) {
    boolean ranked = random.nextInt(5) < 2;
    Field member = random.nextInt(4) == 0 ? Field.TAG : Field.ITEM;
    List<Field> groupFields = new ArrayList<>();
    if (random.nextInt(4) > 0) {
      groupFields.add(Field.AREA);
    }
    if (!ranked && random.nextInt(4) == 0) {
      groupFields.add(Draws.drawElement(random, Field.TAG, Field.ITEM));
    }
    List<Aggregate> aggregates = new ArrayList<>();
    int functionCount =
        ranked ? Aggregate.DISTINCT_ITEMS.ordinal() : Aggregate.SUM_QUOTIENTS.ordinal();
    do {
      aggregates.add(
          random.nextInt(3) == 0
              ? Aggregate.SUM
              : Aggregate.values()[random.nextInt(functionCount)]);
    } while (random.nextInt(4) == 0);
    // This takes no further draw, so that a seed's other choices do not depend on it.
    int addedIndex =
        Aggregate.FIRST_AMOUNT.ordinal()
            + Math.floorMod((window + " " + groupFields + aggregates).hashCode(), 19);
    if (addedIndex < Aggregate.values().length) {
      aggregates.add(Aggregate.values()[addedIndex]);
    }
    return new QuerySpec(
        window,
        random.nextInt(8) == 0,
        List.copyOf(groupFields),
        List.copyOf(aggregates),
        random.nextInt(12) == 0 ? random.nextInt(2, 5) : 1,
        ranked ? new QuerySpec.Ranking(member, random.nextInt(4) > 0, random.nextInt(1, 6)) : null,
        hasTables ? Draws.drawElement(random, TableJoins.Kind.values()) : TableJoins.Kind.NONE);
  }
}
