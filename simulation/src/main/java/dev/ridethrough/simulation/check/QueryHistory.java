package dev.ridethrough.simulation.check;

import static dev.ridethrough.simulation.check.ViolationException.checkPromise;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.serving.Revision;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.simulation.workload.JobSpec;
import dev.ridethrough.simulation.workload.QuerySpec;
import dev.ridethrough.simulator.Scheduler;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Every version of one query's windows that any client has received, checked against P2 to P4. */
public final class QueryHistory {
  private record Version(
      ServedResult served, WindowResult result, RevisionChecker.Match match, long firstSeenMicros) {
    Revision getRevision() {
      return served.version().revision();
    }
  }

  private final Scheduler scheduler;
  private final RunReport report;
  private final JobSpec job;
  private final int queryIndex;
  private final QuerySpec query;
  private final QueryScope scope;
  private final CountedRows rows;
  private final DelayLimit delayLimit;
  private final RevisionChecker revisions;
  private final Set<Long> uncheckedFinalEnds = new TreeSet<>();
  private final Set<Long> revisedEnds = new HashSet<>();
  private final NavigableMap<Long, NavigableMap<Long, Version>> versionsByEnd = new TreeMap<>();

  public QueryHistory(
      Scheduler scheduler,
      RunReport report,
      JobSpec job,
      int queryIndex,
      QueryScope scope,
      CountedRows rows,
      DelayLimit delayLimit) {
    this.scheduler = scheduler;
    this.report = report;
    this.job = job;
    this.queryIndex = queryIndex;
    this.scope = scope;
    this.query = scope.getQuery();
    this.rows = rows;
    this.delayLimit = delayLimit;
    revisions = new RevisionChecker(job, scope, rows);
  }

  /** Checks a version that answers a request, or a stream, begun at {@code requestMicros}. */
  public void addResult(ServedResult served, long requestMicros) {
    long endMillis = served.version().windowEndMillis();
    long number = served.version().version();
    NavigableMap<Long, Version> versions =
        versionsByEnd.computeIfAbsent(endMillis, _ -> new TreeMap<>());
    checkPromise(
        !wasSeenBefore(versions.tailMap(number, false), requestMicros),
        "P3: %s was served after a newer version",
        formatVersion(endMillis, number));
    Version known = versions.get(number);
    if (known == null) {
      addVersion(versions, number, served);
    } else {
      checkPromise(
          hasSameRecords(known.served(), served)
              || (known.result().equals(served.decodeResult())
                  && known.getRevision().equals(served.version().revision())),
          "P3: %s has two contents",
          formatVersion(endMillis, number));
    }
  }

  /** Checks a page that has to contain every window with {@code fromEnd <= end < toEnd}. */
  public void addPage(List<ServedResult> page, long fromEnd, long toEnd, long requestMicros) {
    SortedSet<Long> ends = new TreeSet<>();
    for (ServedResult served : page) {
      addResult(served, requestMicros);
      ends.add(served.version().windowEndMillis());
    }
    versionsByEnd
        .subMap(fromEnd, toEnd)
        .forEach(
            (endMillis, versions) ->
                checkPromise(
                    ends.contains(endMillis)
                        || job.expiresResults()
                        || scope.isDiscarded()
                        || !wasSeenBefore(versions, requestMicros),
                    "P3: a page omits %s",
                    formatVersion(endMillis, versions.lastKey())));
  }

  public QueryScope getScope() {
    return scope;
  }

  /** Returns the windows that need an exact version: those with a row, or with any version. */
  public SortedSet<Long> listRequiredEnds() {
    SortedSet<Long> ends = listEndsWithRows();

    ends.addAll(versionsByEnd.keySet());
    return ends;
  }

  /** Returns whether a client has seen the late rows of every window. The input must have ended. */
  public boolean countsAllLateRows() {
    for (long endMillis : listEndsWithRows()) {
      if (!revisedEnds.contains(endMillis) && revisions.hasRowsAfterClose(endMillis)) {
        NavigableMap<Long, Version> versions = versionsByEnd.get(endMillis);
        WindowResult result = versions == null ? null : versions.lastEntry().getValue().result();
        if (result == null
            || result.status() != ResultStatus.EXACT
            || !revisions.matchesRows(result, LatePosition.MAX)) {
          return false;
        }
        revisedEnds.add(endMillis);
      }
    }
    return true;
  }

  /** Checks that each final version counts all rows. Every pane with rows must be sealed. */
  public void checkFinalVersions() {
    if (scope.isDiscarded()) {
      uncheckedFinalEnds.clear();
    }
    for (long endMillis : uncheckedFinalEnds) {
      Map.Entry<Long, Version> last =
          Objects.requireNonNull(versionsByEnd.get(endMillis)).lastEntry();
      revisions.checkValues(
          "the final " + formatVersion(endMillis, last.getKey()),
          last.getValue().result(),
          LatePosition.MAX);
    }
    uncheckedFinalEnds.clear();
  }

  private SortedSet<Long> listEndsWithRows() {
    SortedSet<Long> ends = new TreeSet<>();
    for (long timeMillis : rows.listTimes()) {
      for (long end = query.window().getLastEnd(timeMillis);
          end > timeMillis;
          end = query.window().getPreviousEnd(end)) {
        ends.add(end);
      }
    }
    ends.removeIf(endMillis -> scope.isDiscarded() || !scope.containsWindow(endMillis));
    return ends;
  }

  private void addVersion(NavigableMap<Long, Version> versions, long number, ServedResult served) {
    WindowResult result = served.decodeResult();
    String name = formatVersion(result.windowEndMillis(), number);
    Revision revision = served.version().revision();
    report.traceEvent(() -> name + " is " + result.status() + ", " + revision);
    if (revision.number() > 0) {
      report.addCount(RunReport.Counter.REVISED_VERSION, 1);
    }
    boolean isExact = result.status() == ResultStatus.EXACT;
    checkPromise(
        job.latenessMillis() > 0
            ? isExact || (!revision.isFinal() && revision.number() == 0)
            : revision.number() == 0 && revision.isFinal() == isExact,
        "P2: %s is %s with %s",
        name,
        result.status(),
        revision);
    if (revision.isFinal() && job.latenessMillis() > 0) {
      uncheckedFinalEnds.add(result.windowEndMillis());
    }
    RevisionChecker.Match match = new RevisionChecker.Match(LatePosition.ZERO, LatePosition.ZERO);
    report.addCount(countResult(result), 1);
    checkPromise(
        query.window().isEnd(result.windowEndMillis())
            && served.getWindowStartMillis() == query.window().getStart(result.windowEndMillis()),
        "P2: %s with start=%d is no window of %s",
        name,
        served.getWindowStartMillis(),
        query.window());
    checkPromise(
        scope.containsWindow(result.windowEndMillis()),
        "update: %s is outside its query's lifetime",
        name);
    if (result.status() == ResultStatus.UNAVAILABLE) {
      checkPromise(
          result.groups().isEmpty() && result.reason() != null, "P2: %s is %s", name, result);
    } else {
      checkPromise(rows.hasSeal(result.windowEndMillis()), "P1: %s precedes its seal", name);
      match = revisions.checkVersion(name, result, revision);
    }
    long delayMillis = scheduler.getEpochMillis() - result.closedAtMillis();
    checkPromise(
        delayMillis <= delayLimit.getMaxDelayMillis()
            || served.version().isOpen()
            || revision.number() > 0
            || (revision.isFinal() && job.latenessMillis() > 0)
            || versions.values().stream().map(Version::result).anyMatch(delayLimit::isMetBy),
        "P4: %s came %d ms after the close, and the limit is %d ms",
        name,
        delayMillis,
        delayLimit.getMaxDelayMillis());
    versions.put(number, new Version(served, result, match, scheduler.getNowMicros()));
    Version older = null;
    for (Version version : versions.values()) {
      checkPromise(
          older == null || isSuccessor(older, version),
          "P3: near %s, %s follows %s",
          name,
          version,
          older);
      older = version;
    }
  }

  private static boolean isSuccessor(Version older, Version newer) {
    if (older.getRevision().isFinal()) {
      return false;
    }
    if (older.getRevision().number() != newer.getRevision().number()) {
      return older.getRevision().number() < newer.getRevision().number()
          && !newer.match.maxPosition().isBefore(older.match.minPosition());
    }
    return isImprovement(older.result, newer.result)
        || (newer.getRevision().isFinal() && older.result.equals(newer.result));
  }

  private static boolean isImprovement(WindowResult older, WindowResult newer) {
    Map<Object, ResultStatus> statuses = new HashMap<>();
    newer.groups().forEach(group -> statuses.put(group.key(), group.status()));
    return older.status() != ResultStatus.EXACT
        && older.status().compareTo(newer.status()) <= 0
        && older.groups().stream()
            .allMatch(
                group ->
                    group.status().compareTo(statuses.getOrDefault(group.key(), group.status()))
                        <= 0);
  }

  private static RunReport.Counter countResult(WindowResult result) {
    return switch (result.status()) {
      case EXACT -> RunReport.Counter.EXACT_VERSION;
      case APPROXIMATE -> RunReport.Counter.APPROXIMATE_VERSION;
      case UNAVAILABLE -> RunReport.Counter.UNAVAILABLE_VERSION;
    };
  }

  private static boolean wasSeenBefore(Map<Long, Version> versions, long timeMicros) {
    return versions.values().stream().anyMatch(version -> version.firstSeenMicros() < timeMicros);
  }

  private static boolean hasSameRecords(ServedResult first, ServedResult second) {
    return first.version().equals(second.version())
        && Arrays.deepEquals(first.records().toArray(), second.records().toArray());
  }

  private String formatVersion(long endMillis, long number) {
    return job.name() + " query_" + queryIndex + " end=" + endMillis + " version=" + number;
  }
}
