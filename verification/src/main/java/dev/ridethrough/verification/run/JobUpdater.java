package dev.ridethrough.verification.run;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.WindowTiming;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * Updates the job of a checked run, whose submitted queries must not notice. It repeats a request
 * on the gateways in turn until one answers. Not thread-safe.
 */
public final class JobUpdater {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_ADDED_COLUMN_COUNT = 8;
  private static final int MAX_RUNNING_QUERY_COUNT = 2;
  private static final String PARTITIONS_KEY = "source.partitions";

  /** Removed queries stay in the plan, whose size is limited. */
  private static final int MAX_ADDED_QUERY_COUNT = 100;

  /** What one update does. */
  public enum Change {
    /** Halves or restores the budgets, and changes the delay target and the retention. */
    SETTINGS,
    ADD_RANKING,
    /** Adds a column, and a sum over it with half the short window, if that is whole seconds. */
    ADD_SHORTER_SUM,
    ADD_LONGER_SUM,
    /** Removes the oldest added query, if there is one. */
    REMOVE_QUERY,
    /** Multiplies the partitions by 4. */
    MULTIPLY_PARTITIONS
  }

  private final List<ApiClient> gateways;
  private final TestbedOptions options;
  private final CheckedRun run;
  private final Map<String, String> settings = new HashMap<>();
  private final List<String> addedColumns = new ArrayList<>();
  private final Deque<String> runningNames = new ArrayDeque<>();
  private final Map<String, Query> queriesByName = new HashMap<>();
  private final Map<String, AddedQuery> addedQueries = new LinkedHashMap<>();
  private boolean hasOtherSettings;
  private int partitionCount;
  private int version;
  private int requestCount;

  public JobUpdater(LocalCluster cluster, TestbedOptions options, CheckedRun run) {
    gateways =
        cluster.listGatewayUrls().stream()
            .map(url -> new ApiClient(url).withTimeout(REQUEST_TIMEOUT))
            .toList();
    this.options = options;
    this.run = run;
    partitionCount =
        gateways.getFirst().getJobStatus(run.getJobName()).path("partition_count").asInt();
  }

  /** Returns whether only the latest partitions run. */
  public boolean hasRetiredPreviousPartitions() {
    JsonNode status = gateways.getFirst().getJobStatus(run.getJobName());
    return status.path("partition_count").asInt() == partitionCount
        && !status.hasNonNull("previous_partition_count");
  }

  public int getUpdateCount() {
    return version;
  }

  /** Sends random updates, a few seconds apart, until {@code isDone}. */
  public void sendRandomUpdates(RandomGenerator random, BooleanSupplier isDone) {
    try {
      while (!Waits.pollCondition(Duration.ofMillis(random.nextLong(500, 8_000)), isDone)) {
        Change change = Change.values()[random.nextInt(Change.values().length)];
        boolean mayAdd =
            runningNames.size() < MAX_RUNNING_QUERY_COUNT
                && addedQueries.size() < MAX_ADDED_QUERY_COUNT;
        if (change == Change.MULTIPLY_PARTITIONS) {
          // A second change would be refused until the first has ended.
          sendUpdate(settings.containsKey(PARTITIONS_KEY) ? Change.SETTINGS : change);
        } else {
          sendUpdate(mayAdd || change == Change.SETTINGS ? change : Change.REMOVE_QUERY);
        }
      }
    } catch (AssertionError | RuntimeException failure) {
      run.getViolations().addViolation(Promise.UPDATE_DOES_WHAT_ITS_REPLY_SAYS, failure.toString());
    }
  }

  /** Returns the milliseconds from the first request to the reply. */
  public long sendUpdate(Change change) {
    editFile(change);
    String yaml = formatYaml() + "# version " + (version + 1) + "\n";
    long startNanos = System.nanoTime();
    JsonNode reply =
        Waits.waitForValue(
            "the reply to an update", Testbed.RECOVERY_TIMEOUT, () -> tryUpdate(yaml));
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    if (reply.path("version").asInt() != ++version || reply.path("updates").size() != 1) {
      throw new AssertionError(
          "expected version=%d and its changes in %s".formatted(version, reply));
    }
    reply.at("/updates/0/changes").forEach(this::recordChange);
    Progress.printLine(
        "update=%s version=%d reply_ms=%d".formatted(change, version, elapsedMillis));
    return elapsedMillis;
  }

  /** Checks the added queries up to the last exact short window. The load must have ended. */
  public void checkAddedQueries() {
    long shortWindowMillis = run.getShape().shortWindowMillis();
    long untilMillis =
        run.getResultHistory().listTimings().stream()
            .filter(
                timing ->
                    timing.query().windowMillis() == shortWindowMillis
                        && timing.exactAtMillis().isPresent())
            .mapToLong(WindowTiming::endMillis)
            .max()
            .orElse(0);
    for (AddedQuery query : addedQueries.values()) {
      Supplier<Optional<String>> check =
          () ->
              query.findDifference(
                  gateways.getFirst(), run.getJobName(), shortWindowMillis, untilMillis);
      if (!Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> check.get().isEmpty())) {
        run.getViolations()
            .addViolation(
                Promise.UPDATE_DOES_WHAT_ITS_REPLY_SAYS, check.get().orElse(query + " was late"));
        return;
      }
    }
  }

  private void editFile(Change change) {
    long shortMillis = run.getShape().shortWindowMillis();
    switch (change) {
      case SETTINGS -> hasOtherSettings = !hasOtherSettings;
      case ADD_RANKING -> addQuery(new Query(QueryKind.DISTRICT_TOP20, shortMillis));
      case ADD_SHORTER_SUM ->
          addQuery(
              new Query(
                  QueryKind.FEEDER_LOAD, shortMillis % 2_000 == 0 ? shortMillis / 2 : shortMillis));
      case ADD_LONGER_SUM -> addQuery(new Query(QueryKind.FEEDER_LOAD, 3 * shortMillis));
      case MULTIPLY_PARTITIONS -> {
        partitionCount *= 4;
        settings.put(PARTITIONS_KEY, Integer.toString(partitionCount));
      }
      case REMOVE_QUERY -> settings.remove("queries." + runningNames.pollFirst());
    }
  }

  private void addQuery(Query query) {
    if (addedColumns.size() < MAX_ADDED_COLUMN_COUNT && query.kind() == QueryKind.FEEDER_LOAD) {
      addedColumns.add("note_" + version);
    }
    String name = "added_" + version;
    String sql = AddedQuery.formatSql(query, addedColumns.isEmpty() ? "" : addedColumns.getLast());
    settings.put("queries." + name, "{sql: \"" + sql + "\"}");
    queriesByName.put(name, query);
    runningNames.add(name);
  }

  private String formatYaml() {
    Map<String, String> overrides = new HashMap<>(settings);
    ErrorBudget budget = run.getShape().budget();
    if (hasOtherSettings) {
      overrides.put("recovery.delay_target", "900ms");
      overrides.put("results.retention", "48h");
      budget =
          new ErrorBudget(budget.relativePercent().divide(BigDecimal.TWO), budget.absolute() / 2);
    }
    return options
        .job
        .formatYaml(run.getJobName(), options.workload.getSchema(), addedColumns, overrides)
        .replaceFirst("error_budget: .*", "error_budget: " + budget.formatYaml());
  }

  private Optional<JsonNode> tryUpdate(String yaml) {
    ApiResponse response =
        gateways
            .get(requestCount++ % gateways.size())
            .updateJob(run.getJobName(), "?expected_version=" + version, yaml);
    return response.status() == 503
        ? Optional.empty()
        : Optional.of(response.requireStatus(200).parseJson());
  }

  private void recordChange(JsonNode change) {
    String name = change.path("name").asString("");
    long timeMillis = Instant.parse(change.path("effective_at").asString()).toEpochMilli();
    switch (change.path("kind").asString()) {
      case "query_added" ->
          addedQueries.put(
              name,
              new AddedQuery(
                  name,
                  Objects.requireNonNull(queriesByName.get(name)),
                  timeMillis,
                  Long.MAX_VALUE));
      case "query_removed" ->
          addedQueries.computeIfPresent(
              name,
              (_, added) ->
                  new AddedQuery(name, added.query(), added.firstStartMillis(), timeMillis));
      default -> {}
    }
  }
}
