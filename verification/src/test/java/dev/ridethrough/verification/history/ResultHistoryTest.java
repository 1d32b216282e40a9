package dev.ridethrough.verification.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.http.Json;
import dev.ridethrough.verification.job.ErrorBudget;
import dev.ridethrough.verification.job.Query;
import dev.ridethrough.verification.job.QueryKind;
import dev.ridethrough.verification.oracle.ExpectedResult;
import dev.ridethrough.verification.oracle.ExpectedRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** Feeds the checker one faulty history per rule. Feeder 1 sums to 10,000 and feeder 2 to -50. */
class ResultHistoryTest {
  private static final Query SUM = new Query(QueryKind.FEEDER_LOAD, 10_000);
  private static final Query RANKING = new Query(QueryKind.DISTRICT_TOP20, 10_000);
  private static final String EXACT_FEEDER_2 = formatFeeder(2, -50);

  /** Meter i has 10,000 - 10 * i, except that meter 20 ties with meter 19. */
  private static final List<ExpectedRow> METERS =
      IntStream.range(0, 23)
          .mapToObj(id -> new ExpectedRow(id, 10_000 - 10 * (id == 20 ? 19 : id)))
          .toList();

  private final Violations violations = new Violations(_ -> {});
  private final ResultHistory history = new ResultHistory(ErrorBudget.DEFAULT, violations, _ -> {});

  @Test
  void acceptsUnavailableThenApproximateThenExact() {
    recordSum(1, "unavailable");
    recordSum(4, "approximate", formatFeeder(1, 10_010, 9_990, 10_040), formatUnavailableFeeder(2));
    recordSum(9, "exact", formatFeeder(1, 10_000), EXACT_FEEDER_2);
    assertViolations();
    assertThat(history.listTimings().getFirst().unavailableGroupCount()).isEqualTo(2);
  }

  @Test
  void detectsWrongExactValue() {
    recordSum(1, "exact", formatFeeder(1, 10_001), EXACT_FEEDER_2);
    assertViolations(Promise.EXACT_VALUE_IS_TRUE);
  }

  @Test
  void detectsBoundRoundedInward() {
    recordSum(1, "approximate", formatFeeder(1, 10_010, 10_001, 10_020), EXACT_FEEDER_2);
    assertViolations(Promise.BOUND_HOLDS_TRUE_VALUE);
  }

  @Test
  void measuresBudgetAgainstSmallestMagnitude() {
    recordSum(1, "approximate", formatFeeder(1, 10_000, 9_999, 10_050), EXACT_FEEDER_2);
    assertViolations(Promise.BOUND_MEETS_BUDGET);
  }

  @Test
  void detectsMissingGroup() {
    recordSum(1, "approximate", formatFeeder(1, 10_000, 9_999, 10_001));
    assertViolations(Promise.GROUPS_ARE_COMPLETE);
  }

  @Test
  void detectsGroupWithoutRecords() {
    recordSum(1, "exact", formatFeeder(1, 10_000), EXACT_FEEDER_2, formatFeeder(3, 0));
    assertViolations(Promise.GROUPS_ARE_COMPLETE);
  }

  @Test
  void detectsExactLabelOnApproximateGroups() {
    recordSum(1, "exact", formatFeeder(1, 10_000, 9_999, 10_001), EXACT_FEEDER_2);
    assertViolations(Promise.RESULT_IS_WELL_FORMED);
  }

  @Test
  void detectsGroupsOutOfKeyOrder() {
    recordSum(1, "exact", EXACT_FEEDER_2, formatFeeder(1, 10_000));
    assertViolations(Promise.RESULT_IS_WELL_FORMED);
  }

  @Test
  void detectsBoundsInExactGroup() {
    String boundedGroup = formatFeeder(1, 10_000, 9_999, 10_001).replace("approximate", "exact");
    recordSum(1, "exact", boundedGroup, EXACT_FEEDER_2);
    assertViolations(Promise.RESULT_IS_WELL_FORMED);
  }

  @Test
  void detectsVersionAfterExactVersion() {
    recordSum(1, "exact", formatFeeder(1, 10_000), EXACT_FEEDER_2);
    recordSum(2, "exact", formatFeeder(1, 10_000), EXACT_FEEDER_2);
    assertViolations(Promise.STATUS_ONLY_IMPROVES);
  }

  @Test
  void detectsTwoContentsOfOneVersion() {
    recordSum(1, "approximate", formatFeeder(1, 10_000, 9_999, 10_001), EXACT_FEEDER_2);
    recordSum(1, "approximate", formatFeeder(1, 10_000, 9_998, 10_001), EXACT_FEEDER_2);
    assertViolations(Promise.VERSION_HAS_ONE_CONTENT);
  }

  @Test
  void detectsRegressionOfOneGroup() {
    recordSum(1, "approximate", formatFeeder(1, 10_000, 9_999, 10_001), EXACT_FEEDER_2);
    recordSum(2, "approximate", formatFeeder(1, 10_000), formatUnavailableFeeder(2));
    assertViolations(Promise.STATUS_ONLY_IMPROVES);
  }

  @Test
  void allowsOlderVersionOnlyForConcurrentRead() {
    ResultHistory.Read concurrentRead = history.beginRead("concurrent", SUM);
    recordSum(2, "exact", formatFeeder(1, 10_000), EXACT_FEEDER_2);
    recordResult(concurrentRead, 1, "unavailable");
    assertViolations();
    recordSum(1, "unavailable");
    assertViolations(Promise.READS_ARE_MONOTONIC);
  }

  @Test
  void detectsReadThatOmitsSeenWindow() {
    recordSum(1, "unavailable");
    history.checkCoverage(history.beginRead("later", SUM), 0, List.of());
    assertViolations(Promise.READS_ARE_MONOTONIC);
  }

  @Test
  void detectsResultBeforeWindowEnd() {
    history.recordResult(
        history.beginRead("early", SUM),
        Json.MAPPER.readTree(formatResult(SUM, 1, "unavailable")),
        9_999);
    assertViolations(Promise.WINDOW_CLOSES_AFTER_ITS_END);
  }

  @Test
  void detectsResultOfWindowWithoutInput() {
    recordSum(1, "exact", EXACT_FEEDER_2);
    history.checkWindowsWithoutInput(10_000);
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.GROUPS_ARE_COMPLETE);
  }

  @Test
  void holdsBoundsToExactSuccessorWhenOutcomesAreUnknown() {
    history.setExpectedResult(
        SUM,
        10_000,
        new ExpectedResult(
            Map.of(1L, List.of(new ExpectedRow(0, 9_000))),
            Map.of(1L, List.of(new ExpectedRow(0, 11_000))),
            false,
            Set.of()));
    recordSum(1, "approximate", formatFeeder(1, 10_000, 9_999, 10_001));
    assertThat(violations.getCounts()).isEmpty();
    recordSum(2, "exact", formatFeeder(1, 10_500));
    assertThat(violations.getCounts()).containsOnlyKeys(Promise.BOUND_HOLDS_TRUE_VALUE);
  }

  @Test
  void acceptsApproximateRankingWithOtherMeterInsideBounds() {
    recordRanking("approximate", 19, formatMeter(21, 9_800, 9_790, 9_810));
    assertViolations();
  }

  @Test
  void detectsTieGivenToLargerKey() {
    recordRanking("exact", 19, formatMeter(20, 9_810, 9_810, 9_810));
    assertViolations(Promise.EXACT_VALUE_IS_TRUE);
  }

  @Test
  void detectsRankingBoundThatMissesOwnValue() {
    recordRanking("approximate", 19, formatMeter(21, 9_805, 9_800, 9_810));
    assertViolations(Promise.BOUND_HOLDS_TRUE_VALUE);
  }

  @Test
  void detectsRankingBoundThatMissesValueOfItsRank() {
    recordRanking("approximate", 19, formatMeter(21, 9_790, 9_790, 9_800));
    assertViolations(Promise.BOUND_HOLDS_TRUE_VALUE, Promise.RANKING_COVERS_UNLISTED_KEYS);
  }

  @Test
  void detectsUnlistedMeterAboveLastRow() {
    recordRanking("approximate", 18, formatMeter(20, 9_815, 9_810, 9_820));
    assertViolations(Promise.RANKING_COVERS_UNLISTED_KEYS);
  }

  @Test
  void acceptsRevisionsThatEndInTrueValue() {
    recordRevision(1, 0, false, 9_000);
    recordRevision(2, 1, false, 9_500);
    recordRevision(3, 2, false, 10_000);
    recordRevision(4, 2, true, 10_000);
    assertViolationsWithLateness();
  }

  @Test
  void detectsFinalVersionWithoutLateRecords() {
    recordRevision(1, 0, true, 9_000);
    assertViolationsWithLateness(Promise.EXACT_VALUE_IS_TRUE);
  }

  @Test
  void detectsRevisionThatCountsLateRecordsTwice() {
    recordRevision(1, 1, false, 11_000);
    assertViolationsWithLateness(Promise.EXACT_VALUE_IS_TRUE);
  }

  @Test
  void detectsChangeWithinRevision() {
    recordRevision(1, 1, false, 9_500);
    recordRevision(2, 1, true, 10_000);
    assertViolationsWithLateness(Promise.STATUS_ONLY_IMPROVES);
  }

  @ParameterizedTest
  @CsvSource({"2,false,1", "1,true,2"})
  void detectsRevisionThatFallsOrFollowsFinalVersion(
      long revision, boolean isFinal, long nextRevision) {
    recordRevision(1, revision, isFinal, 10_000);
    recordRevision(2, nextRevision, true, 10_000);
    assertViolationsWithLateness(Promise.REVISION_ONLY_ADVANCES);
  }

  /** The on-time records sum to 9,000, and the late ones to 1,000. */
  private void assertViolationsWithLateness(Promise... expectedPromises) {
    Map<Long, List<ExpectedRow>> onTime = Map.of(1L, List.of(new ExpectedRow(0, 9_000)));
    Map<Long, List<ExpectedRow>> all = Map.of(1L, List.of(new ExpectedRow(0, 10_000)));
    ExpectedResult beforeFinal = new ExpectedResult(onTime, all, false, Set.of());
    history.setExpectedResult(
        SUM, 10_000, new ExpectedResult(all, all, true, Set.of(), beforeFinal));
    assertThat(violations.getCounts().keySet()).containsExactlyInAnyOrder(expectedPromises);
  }

  private void recordRevision(long version, long revision, boolean isFinal, long value) {
    ObjectNode result =
        (ObjectNode)
            Json.MAPPER.readTree(formatResult(SUM, version, "exact", formatFeeder(1, value)));
    history.recordResult(
        history.beginRead("read", SUM),
        result.put("revision", revision).put("final", isFinal),
        11_000);
  }

  private void assertViolations(Promise... expectedPromises) {
    setTruth(
        SUM, Map.of(1L, List.of(new ExpectedRow(0, 10_000)), 2L, List.of(new ExpectedRow(0, -50))));
    setTruth(RANKING, Map.of(7L, METERS));
    assertThat(violations.getCounts().keySet()).containsExactlyInAnyOrder(expectedPromises);
  }

  private void setTruth(Query query, Map<Long, List<ExpectedRow>> rows) {
    history.setExpectedResult(query, 10_000, new ExpectedResult(rows, rows, true, Set.of()));
  }

  private void recordSum(long version, String status, String... groups) {
    recordResult(history.beginRead("read", SUM), version, status, groups);
  }

  /** Records the true ranking with one row replaced. */
  private void recordRanking(String status, int rank, String replacement) {
    List<String> rows = new ArrayList<>();
    METERS
        .subList(0, 20)
        .forEach(
            row -> rows.add(formatMeter(row.meterId(), row.value(), row.value(), row.value())));
    rows.set(rank, replacement);
    if (status.equals("exact")) {
      rows.replaceAll(row -> row.replaceFirst(", 'bounds': \\{.*?}", ""));
    }
    recordResult(
        history.beginRead("read", RANKING),
        1,
        status,
        "{'key': {'district_id': 7}, 'status': '%s', 'rows': %s}".formatted(status, rows));
  }

  private void recordResult(
      ResultHistory.Read read, long version, String status, String... groups) {
    history.recordResult(
        read, Json.MAPPER.readTree(formatResult(read.query(), version, status, groups)), 11_000);
  }

  private static String formatResult(Query query, long version, String status, String... groups) {
    return """
    {'query': '%s', 'window_start': '1970-01-01T00:00:00Z', 'window_end': '1970-01-01T00:00:10Z',
     'closed_at': '1970-01-01T00:00:10.500Z', 'version': %d, 'status': '%s', 'reason': 'test',
     'revision': 0, 'final': %s, 'groups': %s}\
    """
        .formatted(query.getName(), version, status, status.equals("exact"), List.of(groups))
        .replace('\'', '"');
  }

  private static String formatFeeder(int feederId, long value) {
    return "{'key': {'feeder_id': %d}, 'status': 'exact', 'rows': [{'energy_wh': %d}]}"
        .formatted(feederId, value);
  }

  private static String formatFeeder(int feederId, long value, long lower, long upper) {
    return "{'key': {'feeder_id': %d}, 'status': 'approximate', 'rows': [%s]}"
        .formatted(feederId, formatMeter(0, value, lower, upper));
  }

  private static String formatUnavailableFeeder(int feederId) {
    return "{'key': {'feeder_id': %d}, 'status': 'unavailable'}".formatted(feederId);
  }

  private static String formatMeter(long meterId, long value, long lower, long upper) {
    return "{'meter_id': %d, 'energy_wh': %d, 'bounds': {'energy_wh': [%d, %d]}}"
        .formatted(meterId, value, lower, upper);
  }
}
