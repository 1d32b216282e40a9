package dev.ridethrough.verification.history;

import dev.ridethrough.verification.history.ResultVersion.Status;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.oracle.ExpectedResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Records what all readers receive, and checks each receipt as it arrives. Thread-safe. */
public final class ResultHistory {
  /** A read request. Whatever was recorded before {@code startTick} precedes it in real time. */
  public record Read(String description, Query query, long startTick) {}

  private final ErrorBudget budget;
  private final Violations violations;
  private final Consumer<String> printer;
  private final Map<Query, NavigableMap<Long, WindowHistory>> windowsByEnd = new LinkedHashMap<>();
  private long tick;
  private long receiptCount;
  private boolean hasApproximateRow;

  public ResultHistory(ErrorBudget budget, Violations violations, Consumer<String> printer) {
    this.budget = budget;
    this.violations = violations;
    this.printer = printer;
  }

  /** Call this before sending the request. */
  public synchronized Read beginRead(String description, Query query) {
    return new Read(description, query, ++tick);
  }

  /** Returns the parsed result, or empty if it is malformed. */
  public Optional<ResultVersion> recordResult(Read read, JsonNode json, long receivedAtMillis) {
    ResultVersion result;
    try {
      result = ResultParser.parseResult(read.query(), json);
    } catch (RuntimeException exception) {
      violations.addViolation(
          Promise.RESULT_IS_WELL_FORMED,
          "%s: %.200s in %.400s".formatted(read.description(), exception, json));
      return Optional.empty();
    }
    addVersion(read, result, receivedAtMillis);
    return Optional.of(result);
  }

  /** Checks that the read returned every window from {@code firstEndMillis} on that preceded it. */
  public synchronized void checkCoverage(
      Read read, long firstEndMillis, List<Long> returnedEndsMillis) {
    if (!returnedEndsMillis.equals(returnedEndsMillis.stream().distinct().sorted().toList())) {
      violations.addViolation(
          Promise.RESULT_IS_WELL_FORMED,
          read.description() + " is not oldest first: " + returnedEndsMillis);
    }
    getWindows(read.query()).tailMap(firstEndMillis).values().stream()
        .flatMap(window -> window.findVersionBefore(read.startTick()).stream())
        .filter(seen -> !returnedEndsMillis.contains(seen.endMillis()))
        .forEach(
            seen ->
                violations.addViolation(
                    Promise.READS_ARE_MONOTONIC, read.description() + " omits " + seen));
  }

  public synchronized void setExpectedResult(Query query, long endMillis, ExpectedResult expected) {
    getWindow(query, endMillis).setExpectedResult(expected);
  }

  /** Returns the newest received version of each window of the query, oldest window first. */
  public synchronized List<ResultVersion> listCurrentVersions(Query query) {
    return getWindows(query).values().stream()
        .flatMap(window -> window.findVersionBefore(Long.MAX_VALUE).stream())
        .toList();
  }

  /** Returns the timing of each window with records that the oracle has computed. */
  public synchronized List<WindowTiming> listTimings() {
    List<WindowTiming> timings = new ArrayList<>();
    windowsByEnd.forEach(
        (query, windows) ->
            windows.forEach(
                (endMillis, window) ->
                    window.computeTiming(query, endMillis).ifPresent(timings::add)));
    return timings;
  }

  /** Reports results up to {@code lastEndMillis} that the oracle passed over as before the load. */
  public synchronized void checkWindowsWithoutInput(long lastEndMillis) {
    for (NavigableMap<Long, WindowHistory> windows : windowsByEnd.values()) {
      for (WindowHistory window : windows.headMap(lastEndMillis, true).values()) {
        if (!window.hasExpectedResult()) {
          window.setExpectedResult(new ExpectedResult(Map.of(), Map.of(), true, Set.of()));
        }
      }
    }
  }

  /** Returns whether any version had a row with bounds. */
  public synchronized boolean hasApproximateRow() {
    return hasApproximateRow;
  }

  public synchronized long getReceiptCount() {
    return receiptCount;
  }

  public synchronized long countCheckedVersions() {
    return streamWindows()
        .filter(WindowHistory::hasExpectedResult)
        .mapToLong(WindowHistory::countVersions)
        .sum();
  }

  /** Counts the windows that hold a record whose outcome is unknown. */
  public synchronized long countUncertainWindows() {
    return streamWindows().filter(WindowHistory::isUncertain).count();
  }

  private synchronized void addVersion(Read read, ResultVersion result, long receivedAtMillis) {
    receiptCount++;
    WindowHistory window = getWindow(result.query(), result.endMillis());
    window
        .findVersionBefore(read.startTick())
        .filter(seen -> seen.version() > result.version())
        .ifPresent(
            seen ->
                violations.addViolation(
                    Promise.READS_ARE_MONOTONIC,
                    read.description() + " returned " + result + " after " + seen));
    if (!window.addVersion(result, ++tick, receivedAtMillis)) {
      return;
    }
    hasApproximateRow |=
        result.groups().values().stream().anyMatch(group -> group.status() == Status.APPROXIMATE);
    if (Math.min(receivedAtMillis, result.closedAtMillis()) < result.endMillis()) {
      violations.addViolation(
          Promise.WINDOW_CLOSES_AFTER_ITS_END,
          result + " closed_at=" + Instant.ofEpochMilli(result.closedAtMillis()));
    }
    if (result.revision() > 0 && !result.isFinal()) {
      return;
    }
    if (result.query().kind() == QueryKind.DISTRICT_TOP20
        || result.status() != Status.EXACT
        || receivedAtMillis - result.closedAtMillis() > 1_000) {
      printer.accept(
          "%s usable=%s close_delay_ms=%d delay_ms=%d"
              .formatted(
                  result,
                  result.isUsable(),
                  result.closedAtMillis() - result.endMillis(),
                  receivedAtMillis - result.endMillis()));
    }
  }

  private Stream<WindowHistory> streamWindows() {
    return windowsByEnd.values().stream().flatMap(windows -> windows.values().stream());
  }

  private NavigableMap<Long, WindowHistory> getWindows(Query query) {
    return windowsByEnd.computeIfAbsent(query, _ -> new TreeMap<>());
  }

  private WindowHistory getWindow(Query query, long endMillis) {
    return getWindows(query).computeIfAbsent(endMillis, _ -> new WindowHistory(budget, violations));
  }
}
