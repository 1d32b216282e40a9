package dev.ridethrough.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.RecoveryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.worker.backup.BackupController.Load;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each test changes one input of a 5-minute ranking over 10-second panes. */
class BackupControllerTest {
  private static final long PANE_MILLIS = 10_000;
  private static final long WINDOW_MILLIS = 300_000;
  private static final ErrorBudget BUDGET =
      new ErrorBudget(new BigDecimal("0.005"), BigDecimal.ZERO);
  private static final double ROWS_PER_MILLI = 40;
  private static final long KEY_COUNT = 190_000;
  private static final double REPLAY_ROWS_PER_SECOND = 4e6;

  private final BackupController controller = createController(BUDGET);
  private final Load load = createLoad(KEY_COUNT, REPLAY_ROWS_PER_SECOND, 1, 48);

  @Test
  void backsUpOnlyLateInWindowWhenReplayIsFast() {
    assertThat(listBackupTimes(controller, load)).containsExactly(290_000L);
  }

  @Test
  void backsUpEarlierAndMoreOftenWhenReplayIsSlower() {
    List<Long> times = listBackupTimes(controller, createLoad(KEY_COUNT, 200_000, 1, 48));

    assertThat(times).hasSizeBetween(3, 8).endsWith(290_000L);
    assertThat(times.getFirst()).isLessThanOrEqualTo(240_000);
  }

  @Test
  void backsUpEveryPaneWhenReplayIsHeldBack() {
    assertThat(listBackupTimes(controller, createLoad(KEY_COUNT, 100, 1, 48))).hasSize(29);
  }

  @Test
  void neverBacksUpWhenWholeWindowReplaysWithinDelayTarget() {
    Load fleetLoad = createLoad(KEY_COUNT, 1e9, 1, 48);

    assertThat(listBackupTimes(controller, fleetLoad)).isEmpty();
    assertThat(controller.expectsBackups(fleetLoad)).isFalse();
  }

  @Test
  void keepsSmallStateExactlyAtEveryPaneWhenRateRatioIsHigh() {
    Load fewKeys = createLoad(200, REPLAY_ROWS_PER_SECOND, 1, 48);

    assertThat(listBackupTimes(controller, fewKeys)).hasSize(29);
    assertThat(controller.chooseCompleteness(fewKeys, 290_000, 0, new OmittedKeyStatistics(), null))
        .isEqualTo(Completeness.EXACT);
    assertThat(
            controller
                .chooseCompleteness(load, 290_000, 0, new OmittedKeyStatistics(), null)
                .relativeError())
        .isPositive();
  }

  @Test
  void backsUpWhenMoreMergersLeaveLessTime() {
    assertThat(listBackupTimes(controller, createLoad(KEY_COUNT, 120e6, 1, 48))).isEmpty();
    assertThat(listBackupTimes(controller, createLoad(KEY_COUNT, 120e6, 3, 48)))
        .containsExactly(290_000L);
  }

  @Test
  void dividesBudgetAmongFanIn() {
    Load wide = createLoad(KEY_COUNT, REPLAY_ROWS_PER_SECOND, 1, 200);

    assertThat(
            controller
                .chooseCompleteness(load, 290_000, 0, new OmittedKeyStatistics(), null)
                .fanIn())
        .isEqualTo(48);
    assertThat(
            controller
                .chooseCompleteness(wide, 290_000, 0, new OmittedKeyStatistics(), null)
                .fanIn())
        .isEqualTo(200);
  }

  @Test
  void scalesPrecisionWithErrorBudget() {
    ErrorBudget loose = new ErrorBudget(new BigDecimal("0.05"), BigDecimal.TEN);

    assertThat(
            createController(ErrorBudget.ZERO)
                .chooseCompleteness(load, 290_000, 0, new OmittedKeyStatistics(), null))
        .isEqualTo(Completeness.EXACT);
    assertThat(
            controller
                .chooseCompleteness(load, 290_000, 0, new OmittedKeyStatistics(), null)
                .relativeError())
        .isEqualTo(0.0025);
    assertThat(
            createController(loose)
                .chooseCompleteness(load, 290_000, 0, new OmittedKeyStatistics(), null))
        .extracting(Completeness::relativeError, Completeness::absoluteError)
        .containsExactly(0.025, 5.0);
  }

  @Test
  void staysWithinBudgetThroughRepeatedFailures() {
    double totalError =
        IntStream.range(0, 10)
            .mapToDouble(
                losses ->
                    controller
                        .chooseCompleteness(load, 290_000, losses, new OmittedKeyStatistics(), null)
                        .relativeError())
            .sum();

    assertThat(totalError).isLessThan(0.005);
  }

  @Test
  void backsUpOpenPaneOnlyWhenCatchingUpWouldBeLate() {
    assertThat(controller.computeOpenPaneRisk(load, 400_000, 0)).isLessThan(1);
    assertThat(controller.computeOpenPaneRisk(load, 8_000_000, 60_000)).isLessThan(1);
    assertThat(controller.computeOpenPaneRisk(load, 8_000_000, 500)).isGreaterThan(1);
  }

  @Test
  void backsUpOpenPaneOnceBeforeCloseWhenCatchUpIsLimited() {
    Load wide =
        new Load(
            ROWS_PER_MILLI,
            1,
            KEY_COUNT,
            new RecoveryConditions(4e6, 4e6, Double.POSITIVE_INFINITY, 1, 0, 1, 48, true, 0, 1e5));
    List<Long> leadsMillis = new ArrayList<>();
    long unbackedRows = 0;

    for (long leadMillis = PANE_MILLIS; leadMillis >= 0; leadMillis -= 200) {
      assertThat(controller.computeOpenPaneRisk(load, unbackedRows, leadMillis)).isLessThan(1);
      if (controller.computeOpenPaneRisk(wide, unbackedRows, leadMillis) >= 1) {
        leadsMillis.add(leadMillis);
        unbackedRows = 0;
      }
      unbackedRows += (long) (200 * ROWS_PER_MILLI);
    }

    assertThat(leadsMillis).containsExactly(1_000L);
  }

  @Test
  void needsNoLastOpenPaneBackupWhenEarlyPartialsPrecedeClose() {
    Load closesEarly =
        new Load(
            ROWS_PER_MILLI,
            1,
            KEY_COUNT,
            new RecoveryConditions(
                4e6,
                4e6,
                Double.POSITIVE_INFINITY,
                1,
                0,
                1,
                48,
                true,
                300,
                Double.POSITIVE_INFINITY));

    assertThat(controller.computeOpenPaneRisk(load, 1_000_000, 0)).isGreaterThan(1);
    assertThat(controller.computeOpenPaneRisk(closesEarly, 1_000_000, 0)).isLessThan(1);
    assertThat(controller.computeOpenPaneRisk(closesEarly, 2_000_000, 0)).isGreaterThan(1);
    assertThat(controller.computeOpenPaneRisk(closesEarly, 2_000_000, -100)).isZero();
    assertThat(controller.computeOpenPaneRisk(closesEarly, 2_000_000, -600)).isGreaterThan(1);
  }

  @Test
  void leavesOpenPaneToReplayOnlyWhenItWouldFinishBeforeWindowEnd() {
    Load limited = createLoad(KEY_COUNT, 1_000, 1, 48);

    assertThat(controller.canReplayOpenPane(load, 100_000, 200_000)).isTrue();
    assertThat(controller.canReplayOpenPane(load, 0, 2 * PANE_MILLIS)).isTrue();
    assertThat(controller.canReplayOpenPane(load, 0, PANE_MILLIS)).isFalse();
    assertThat(controller.canReplayOpenPane(limited, 0, 200_000)).isFalse();
  }

  @Test
  void ignoresRemainingEventTimeInBackfillWithReplayLimit() {
    Load limited = createBackfillLoad(200_000);

    assertThat(listBackupTimes(controller, limited)).hasSize(29);
    assertThat(
            controller
                .chooseCompleteness(limited, 290_000, 0, new OmittedKeyStatistics(), null)
                .gains())
        .isNull();
    assertThat(listBackupTimes(controller, createBackfillLoad(REPLAY_ROWS_PER_SECOND)))
        .containsExactly(290_000L);
  }

  @Test
  void backsUpLongPaneThatExceedsReplayLimit() {
    BackupController singlePane = createController(BUDGET, WINDOW_MILLIS, 1_000);
    Load limited = createLoad(KEY_COUNT, 1_000, 1, 48);

    assertThat(singlePane.computeOpenPaneRisk(limited, 400_000, 60_000)).isGreaterThan(1);
    assertThat(singlePane.computeOpenPaneRisk(load, 400_000, 60_000)).isLessThan(1);
    assertThat(controller.computeOpenPaneRisk(limited, 400_000, 0)).isLessThan(1);
  }

  @Test
  void expectsUsualDelayPlusWorkThatRemainsAtClose() {
    Load measured =
        new Load(
            ROWS_PER_MILLI,
            1,
            400_000,
            new RecoveryConditions(
                2e6,
                4e6,
                Double.POSITIVE_INFINITY,
                1,
                750,
                1,
                48,
                true,
                0,
                Double.POSITIVE_INFINITY));

    // The usual 750 ms, 100 ms for any takeover, and 33 ms to restore the keys.
    assertThat(controller.estimateDelayMillis(measured, 0, 1_000_000, 5_000)).isEqualTo(883);
    // Of 1M rows, 0.6M fit between the detection and the close.
    assertThat(controller.estimateDelayMillis(measured, 0, 1_000_000, 0)).isEqualTo(983);
    assertThat(controller.estimateDelayMillis(measured, 0, 0, -500)).isEqualTo(1_083);
  }

  @Test
  void backsUpLessForLongerDelayTarget() {
    BackupController relaxed = createController(BUDGET, PANE_MILLIS, 10_000);

    assertThat(listBackupTimes(relaxed, load)).isEmpty();
    assertThat(relaxed.computeOpenPaneRisk(load, 8_000_000, 0)).isLessThan(1);
  }

  @Test
  void backsUpEarlierWhenStandbyHasLessSpareTime() {
    Load busyStandby =
        new Load(
            ROWS_PER_MILLI,
            1,
            KEY_COUNT,
            new RecoveryConditions(
                4e5,
                4e6,
                Double.POSITIVE_INFINITY,
                1,
                0,
                1,
                48,
                true,
                0,
                Double.POSITIVE_INFINITY));

    assertThat(controller.computeOpenPaneRisk(load, 4_000_000, 3_000)).isLessThan(1);
    assertThat(controller.computeOpenPaneRisk(busyStandby, 4_000_000, 3_000)).isGreaterThan(1);
  }

  @Test
  void backsUpAtSameTimesWithAndWithoutErrorBudget() {
    Load slow = createLoad(KEY_COUNT, 200_000, 1, 48);

    assertThat(listBackupTimes(controller, slow))
        .isEqualTo(listBackupTimes(createController(ErrorBudget.ZERO), slow));
  }

  private static List<Long> listBackupTimes(BackupController controller, Load load) {
    List<Long> times = new ArrayList<>();
    for (long timeMillis = PANE_MILLIS; timeMillis < WINDOW_MILLIS; timeMillis += PANE_MILLIS) {
      long unbackedMillis = timeMillis - (times.isEmpty() ? 0 : times.getLast());
      if (controller.computeWindowRisk(load, unbackedMillis, WINDOW_MILLIS - timeMillis) >= 1) {
        times.add(timeMillis);
      }
    }
    return times;
  }

  private static Load createLoad(
      long keyCount, double replayRowsPerSecond, int mergeLevels, int fanIn) {
    double catchUpRowsPerSecond = Math.max(REPLAY_ROWS_PER_SECOND, replayRowsPerSecond);
    return new Load(
        ROWS_PER_MILLI,
        1,
        keyCount,
        new RecoveryConditions(
            catchUpRowsPerSecond,
            catchUpRowsPerSecond,
            replayRowsPerSecond,
            1,
            0,
            mergeLevels,
            fanIn,
            true,
            0,
            Double.POSITIVE_INFINITY));
  }

  private static Load createBackfillLoad(double replayRowsPerSecond) {
    return new Load(
        ROWS_PER_MILLI,
        1,
        KEY_COUNT,
        new RecoveryConditions(
            REPLAY_ROWS_PER_SECOND,
            REPLAY_ROWS_PER_SECOND,
            replayRowsPerSecond,
            1,
            0,
            1,
            48,
            false,
            0,
            Double.POSITIVE_INFINITY));
  }

  private static BackupController createController(ErrorBudget budget) {
    return createController(budget, PANE_MILLIS, 1_000);
  }

  private static BackupController createController(
      ErrorBudget budget, long paneMillis, long targetMillis) {
    OperatorPlan operator =
        new OperatorPlan(
            0,
            0,
            new SlidingWindow(WINDOW_MILLIS, WINDOW_MILLIS),
            List.of(new Reduction.TopMembers(0, 0, true, 20)),
            List.of(0),
            budget);
    RecoveryPlan recovery =
        new RecoveryPlan(RecoveryPlan.BackupMode.ADAPTIVE, 0, null, targetMillis);
    return new BackupController(operator, recovery, paneMillis, 500);
  }
}
