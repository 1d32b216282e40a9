package dev.ridethrough.sql;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.JobLifetime;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.plan.RecoveryPlan.BackupMode;
import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates a job definition to a plan. docs/job-file.md and docs/sql.md describe the input. */
public final class JobPlanner {
  private static final int MIN_DEFAULT_PARTITION_COUNT = 48;

  /** Each partition costs CPU at every close, so a job beyond this many gets only a few. */
  private static final int MANY_JOBS_COUNT = 16;

  private static final int MIN_REDUCED_PARTITION_COUNT = 6;
  private static final int DEFAULT_MERGE_FAN_IN = 64;
  private static final long DEFAULT_BACKUP_INTERVAL_MILLIS = 3000;
  private static final long MAX_HIDDEN_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private JobPlanner() {}

  /** Throws {@link JobFileException} if the file is invalid or uses unsupported SQL. */
  public static JobPlan planJob(String text, ClusterSize size) {
    return planJob(JobDefinition.parseText(text), size);
  }

  /** Throws {@link JobFileException} if the definition is invalid or uses unsupported SQL. */
  public static JobPlan planJob(JobDefinition definition, ClusterSize size) {
    DefinitionValue root = checkRootKeys(definition);
    PartitionLayout layout =
        new PartitionLayout(
            choosePartitionCount(root, size), chooseLogPartitionCount(size), DEFAULT_MERGE_FAN_IN);
    JobPlan plan = createPlan(root, layout, null);
    if (plan.source().allowsNullKey()) {
      int keyIndex = PartitionKeyChoice.chooseColumnIndex(plan);
      plan =
          createPlan(
              root, layout, new JobInputs(plan.source().withPartitionKey(keyIndex), List.of()));
    }
    checkQueryTexts(root, JobInputs.fromPlan(plan));
    return plan;
  }

  /** Returns what the author of {@code definition} should know about its plan. */
  public static List<String> listWarnings(JobDefinition definition, JobPlan plan) {
    List<String> warnings = new ArrayList<>(listUpdateWarnings(definition, plan));
    if (definition.root().getChild("source").findChild("partition_key").isEmpty()) {
      warnings.add(
          ("the job is partitioned by %s; if another column has more values, set it as"
                  + " source.partition_key when you submit the job")
              .formatted(plan.source().columns().get(plan.source().partitionKeyIndex()).name()));
    }
    return warnings;
  }

  /** Returns the warnings that apply to an update too. {@code plan} has the definition's inputs. */
  public static List<String> listUpdateWarnings(JobDefinition definition, JobPlan plan) {
    List<String> warnings = new ArrayList<>(definition.warnings());
    if (definition.root() instanceof ScriptValue root) {
      root.getChild("queries")
          .readEntries()
          .forEach(
              (name, query) -> {
                Set<FlinkDifference> differences = EnumSet.noneOf(FlinkDifference.class);
                readQueryText(
                    name,
                    query,
                    sql -> bindText(sql, query, JobInputs.fromPlan(plan), differences::add));
                differences.forEach(
                    each -> warnings.add("query %s: %s".formatted(name, each.getDescription())));
              });
    }
    return warnings;
  }

  /**
   * Returns the root of a submitted {@code definition}, unless it has an unknown key or a refusal.
   */
  static DefinitionValue checkRootKeys(JobDefinition definition) {
    if (!definition.refusals().isEmpty()) {
      throw definition.refusals().getFirst();
    }
    return definition
        .root()
        .checkKeys(
            "name",
            "time_to_live",
            "hidden",
            "source",
            "tables",
            "error_budget",
            "recovery",
            "backup",
            "replay",
            "merge",
            "results",
            "queries");
  }

  /** {@code running} is null for a submission, until its partition key is chosen. */
  static JobPlan createPlan(
      DefinitionValue root, PartitionLayout defaultLayout, @Nullable JobInputs running) {

    String name = Settings.checkName(root.getChild("name").readText(), root.getChild("name"));
    SourcePlan source =
        SourceSection.readSource(
            root.getChild("source"), running == null ? null : running.source());
    List<TablePlan> runningTables = running == null ? List.of() : running.tables();
    JobInputs inputs = new JobInputs(source, TableSection.readTables(root, source, runningTables));
    Optional<DefinitionValue> results = findSection(root, "results", "retention", "kafka");
    Optional<DefinitionValue> sink = findSetting(results, "kafka");
    AggregationCatalog catalog = new AggregationCatalog(inputs);
    List<QueryPlan> queries = planQueries(root, inputs, catalog);
    JobPlan plan =
        new JobPlan(
                name,
                source,
                catalog.listDerivedColumns(),
                readLayout(root, defaultLayout),
                PaneLayout.computePaneMillis(queries),
                catalog.listAggregations(),
                queries,
                readRecovery(root, source, running != null),
                findSetting(results, "retention")
                    .map(value -> Settings.readMillis(value, 1000, 3650 * DAY_MILLIS))
                    .orElse(DAY_MILLIS),
                null,
                readLifetime(root).orElse(null))
            .withSink(
                sink.map(section -> SinkSection.readEndpoint(section, inputs, queries))
                    .orElse(null),
                sink.map(SinkSection::readFormat).orElse(SinkFormat.WINDOWS));
    plan =
        plan.withTables(
            TableSection.chooseDistribution(
                root, plan.withTables(inputs.tables()), runningTables.size()));
    checkLogSize(root.getChild("source"), plan);
    checkLateness(root.getChild("source"), plan);
    int planByteCount = JsonCodec.encodeValue(0, plan).length;
    if (planByteCount > Limits.MAX_PLAN_BYTES) {
      throw root.getChild("queries")
          .createError(
              "the plan takes %d bytes, above the limit of %d; split the job"
                  .formatted(planByteCount, Limits.MAX_PLAN_BYTES));
    }
    return plan;
  }

  /**
   * Returns {@code current} with the fixed settings that this release reads from its stored file.
   * The queries are not planned again, because this release may refuse one of them.
   */
  static JobPlan readStoredSettings(DefinitionValue root, JobPlan current) {
    SourcePlan source = SourceSection.readSource(root.getChild("source"), current.source());
    return new JobPlan(
            current.name(),
            source,
            current.derivedColumns(),
            readLayout(root, current.layout()),
            current.paneMillis(),
            current.aggregations(),
            current.queries(),
            readRecovery(root, source, true),
            current.resultRetentionMillis(),
            null,
            readLifetime(root).orElse(null))
        .withSink(current.resultSink(), current.sinkFormat())
        .withHistory(current.history());
  }

  private static void checkLateness(DefinitionValue source, JobPlan plan) {
    LatenessPlan lateness = plan.source().lateness();
    long maxMillis = Limits.MAX_LATE_PANE_COUNT * plan.paneMillis();
    if (lateness != null && lateness.allowedMillis() > maxMillis) {
      throw source
          .getChild("allowed_lateness")
          .createError(
              "the limit is %s, which is %d panes of %s; use longer windows or slides"
                  .formatted(
                      Settings.formatMillis(maxMillis),
                      Limits.MAX_LATE_PANE_COUNT,
                      Settings.formatMillis(plan.paneMillis())));
    }
  }

  /** Below this size, the segments that trimming cannot free could refuse all input for good. */
  private static void checkLogSize(DefinitionValue source, JobPlan plan) {
    int logPartitionCount = plan.layout().logPartitionCount();
    long minLogBytes = LayoutUpdate.MIN_LOG_PARTITION_BYTES * logPartitionCount;
    if (plan.source().maxLogBytes() < minLogBytes) {
      throw source
          .findChild("max_log_size")
          .orElse(source)
          .createError(
              "max_log_size must be at least %dMiB with log_partitions=%d"
                  .formatted(minLogBytes >> 20, logPartitionCount));
    }
  }

  private static List<QueryPlan> planQueries(
      DefinitionValue root, JobInputs inputs, AggregationCatalog catalog) {
    Map<String, DefinitionValue> entries = root.getChild("queries").readEntries();
    if (entries.isEmpty() || entries.size() > Limits.MAX_QUERY_COUNT) {
      throw root.getChild("queries")
          .createError(
              "a job has 1 to %d queries, not %d"
                  .formatted(Limits.MAX_QUERY_COUNT, entries.size()));
    }
    ErrorBudget jobBudget = readErrorBudget(root, ErrorBudget.ZERO);
    List<QueryPlan> queries = new ArrayList<>();
    entries.forEach(
        (name, query) -> {
          Settings.checkName(name, query);
          query.checkKeys("sql", "error_budget", "time_zone");
          ErrorBudget budget = readErrorBudget(query, jobBudget);
          queries.add(
              bindQuery(name, query, inputs, bound -> catalog.planQuery(bound, name, budget)));
        });
    return List.copyOf(queries);
  }

  /** Passes the bound query to {@code handler}, and gives the errors of both a line of the file. */
  static <T> T bindQuery(
      String name, DefinitionValue query, JobInputs inputs, Function<LogicalQuery, T> handler) {
    return readQueryText(name, query, sql -> handler.apply(bindText(sql, query, inputs)));
  }

  /** Refuses a query that has more than one plausible meaning. */
  static void checkQueryTexts(DefinitionValue root, JobInputs inputs) {
    root.getChild("queries")
        .readEntries()
        .forEach((name, query) -> checkQueryText(name, query, inputs));
  }

  private static void checkQueryText(String name, DefinitionValue query, JobInputs inputs) {
    LogicalQuery bound =
        readQueryText(
            name,
            query,
            sql -> {
              QueryText.checkTokens(sql);
              return bindText(sql, query, inputs);
            });
    DefinitionValue value = query.getChild("sql");
    DefinitionValue.Ambiguity ambiguity = value.readSql().ambiguity();
    try {
      if (ambiguity != null && !bindText(ambiguity.text(), query, inputs).equals(bound)) {
        throw value.createError(ambiguity.message());
      }
    } catch (QueryException _) {
      // The joined lines are no query, so the text has only one meaning.
    }
  }

  private static LogicalQuery bindText(String sql, DefinitionValue query, JobInputs inputs) {
    return bindText(sql, query, inputs, _ -> {});
  }

  private static LogicalQuery bindText(
      String sql,
      DefinitionValue query,
      JobInputs inputs,
      Consumer<FlinkDifference> differenceHandler) {
    ZoneSnapshot timeZone =
        query
            .findChild("time_zone")
            .map(Settings::readTimeZone)
            .map(ZoneSnapshot::captureZone)
            .orElse(null);
    return new QueryBinder(inputs, timeZone, differenceHandler)
        .bindQuery(sql, query.getChild("sql").readSql().resultTypes());
  }

  private static <T> T readQueryText(
      String name, DefinitionValue query, Function<String, T> handler) {
    DefinitionValue.SqlText text = query.getChild("sql").readSql();
    try {
      return handler.apply(text.text());
    } catch (QueryException error) {
      throw new JobFileException(
          error.getErrorCode(),
          text.firstLineNumber() + error.getLineIndex(),
          "query " + name + ": " + error.getMessage());
    }
  }

  private static Optional<JobLifetime> readLifetime(DefinitionValue root) {
    boolean hidden = root.findChild("hidden").map(Settings::readBoolean).orElse(false);
    Optional<Long> timeToLiveMillis =
        root.findChild("time_to_live")
            .map(value -> Settings.readMillis(value, 10_000, 3650 * DAY_MILLIS));
    if (hidden && timeToLiveMillis.orElse(Long.MAX_VALUE) > MAX_HIDDEN_MILLIS) {
      throw root.getChild("hidden")
          .createError(
              "a hidden job needs a time_to_live of at most %s, because no job list shows it"
                  .formatted(Settings.formatMillis(MAX_HIDDEN_MILLIS)));
    }
    return timeToLiveMillis.map(millis -> new JobLifetime(millis, hidden));
  }

  private static ErrorBudget readErrorBudget(DefinitionValue parent, ErrorBudget defaultBudget) {
    return parent.findChild("error_budget").map(Settings::readErrorBudget).orElse(defaultBudget);
  }

  private static PartitionLayout readLayout(DefinitionValue root, PartitionLayout defaultLayout) {
    DefinitionValue source = root.getChild("source");
    int partitionCount =
        readCount(source.findChild("partitions"), 1, Limits.MAX_PARTITION_COUNT)
            .orElse(defaultLayout.partitionCount());
    return new PartitionLayout(
        partitionCount,
        readCount(source.findChild("log_partitions"), 1, partitionCount)
            .orElse(Math.clamp(defaultLayout.logPartitionCount(), 1, partitionCount)),
        readCount(
                findSetting(findSection(root, "merge", "fan_in"), "fan_in"),
                2,
                Limits.MAX_PARTITION_COUNT)
            .orElse(defaultLayout.mergeFanIn()));
  }

  /**
   * A worker fetches a whole log partition to read any part of it, so a small cluster has one for
   * each worker, even on one broker. See {@code journal/replay-speed.md}.
   */
  /** See {@code journal/default-partitions.md}. */
  private static int choosePartitionCount(DefinitionValue root, ClusterSize size) {
    // A file's log_partitions must not exceed the partitions, however many jobs are running.
    boolean isReduced =
        size.jobCount() >= MANY_JOBS_COUNT
            && root.getChild("source").findChild("log_partitions").isEmpty();
    int minCount = isReduced ? MIN_REDUCED_PARTITION_COUNT : MIN_DEFAULT_PARTITION_COUNT;
    return Math.clamp(2L * size.workerCount(), minCount, Limits.MAX_PARTITION_COUNT);
  }

  private static int chooseLogPartitionCount(ClusterSize size) {
    int countForWorkers = Math.max(Math.min(size.workerCount(), 6), size.workerCount() / 5);
    return Math.max(2 * size.brokerCount(), countForWorkers);
  }

  private static RecoveryPlan readRecovery(
      DefinitionValue root, SourcePlan source, boolean isUpdate) {
    // The stored file of a running job may have a key of an earlier release, which has no effect.
    Optional<DefinitionValue> backup =
        isUpdate
            ? findSection(root, "backup", "mode", "interval", "ignored_inputs")
            : findSection(root, "backup", "mode", "interval");
    return new RecoveryPlan(
        findSetting(backup, "mode")
            .map(value -> Settings.readChoice(value, BackupMode.values()))
            .orElse(BackupMode.ADAPTIVE),
        findSetting(backup, "interval")
            .map(value -> Settings.readMillis(value, 10, DAY_MILLIS))
            .orElse(DEFAULT_BACKUP_INTERVAL_MILLIS),
        findSetting(findSection(root, "replay", "max_records_per_second"), "max_records_per_second")
            .map(value -> Settings.readInteger(value, 1, Integer.MAX_VALUE))
            .orElse(null),
        findSetting(findSection(root, "recovery", "delay_target"), "delay_target")
            .map(value -> readDelayTarget(value, source))
            .orElse(null));
  }

  private static long readDelayTarget(DefinitionValue value, SourcePlan source) {
    long targetMillis = Settings.readMillis(value, 1, DAY_MILLIS);
    if (targetMillis <= source.watermarkDelayMillis()) {
      throw value.createError(
          "the target includes watermark_delay=%s, and must exceed it"
              .formatted(Settings.formatMillis(source.watermarkDelayMillis())));
    }
    return targetMillis;
  }

  private static Optional<Integer> readCount(
      Optional<DefinitionValue> value, int minimum, int maximum) {
    return value.map(count -> (int) Settings.readInteger(count, minimum, maximum));
  }

  private static Optional<DefinitionValue> findSection(
      DefinitionValue root, String name, String... allowedKeys) {
    return root.findChild(name).map(section -> section.checkKeys(allowedKeys));
  }

  private static Optional<DefinitionValue> findSetting(
      Optional<DefinitionValue> section, String key) {
    return section.flatMap(value -> value.findChild(key));
  }
}
