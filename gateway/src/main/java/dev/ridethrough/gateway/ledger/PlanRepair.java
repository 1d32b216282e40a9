package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.block.Seal;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.PaneSplitting;
import dev.ridethrough.core.plan.PlanHistory;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Plans the update that repairs a job which gateways of ledger version 6 have upgraded.
 *
 * <p>They applied the updates of earlier releases again with split panes, which the published plan
 * lacks. The ledger then closed inside the published panes, and workers lost rows of those. The
 * repair keeps the published plan, splits the panes that have closed in part, and records the
 * affected times. See journal/bugs/upgrade-after-job-update.md.
 */
public final class PlanRepair {
  static final int LEDGER_VERSION = 6;

  private final LedgerState ledger;
  private final JobPlan published;
  private final PaneLayout panes;
  private final PaneSplitting.Rule rule;

  private PlanRepair(LedgerState ledger, JobPlan published) {
    this.ledger = ledger;
    this.published = published;
    panes = published.createPaneLayout();
    rule = PaneSplitting.chooseRule(published.source().maxLogBytes());
  }

  /** The plan of {@code job}, which is the published one, has the version of the ledger's. */
  public static Optional<JobUpdate> planUpdate(LedgerState ledger, JobState job) {
    return ledger.getPlanState().mayNeedRepair() && hasLegacyUpdate(job.getPlan())
        ? new PlanRepair(ledger, job.getPlan())
            .createUpdate(job.getSourceText(), job.getClosedTimeMillis())
        : Optional.empty();
  }

  private Optional<JobUpdate> createUpdate(String sourceText, long publishedClosedMillis) {
    List<InputEpoch> epochs = published.history().epochs();
    boolean mayHaveDiffered =
        !published.hasSameDecisions(ledger.getPlan())
            || (epochs.stream().anyMatch(this::lacksSplit)
                && !published.history().updates().stream().allMatch(PlanRepair::isLegacy));
    TimeRanges suspectTimes =
        findPartlyClosedPanes()
            .addRanges(findFirstPanesOfUnpublishedEpochs())
            .addRanges(mayHaveDiffered ? findTimesBeforeKnownCloses() : TimeRanges.EMPTY);
    if (!mayHaveDiffered && !suspectTimes.hasAny()) {
      return Optional.empty();
    }
    // The ledger may also have voided commits between those panes, and late rows of earlier ones.
    TimeRanges span = addReopenedTimes(suspectTimes, publishedClosedMillis).limitRangeCount(1);
    PlanHistory history =
        published.history().withEpochs(splitEpochs(span)).withSuspectTimes(addLateness(span));
    return Optional.of(
        new JobUpdate(
            sourceText,
            published.withHistory(history),
            List.of(),
            List.of(),
            List.of(),
            epochs.getLast().parserVersion()));
  }

  /**
   * A voided commit leaves a gap in its producer's sequence, which stops the watermark of the
   * replay. The ledger has then acknowledged rows of windows that were published already, until its
   * first close after {@code suspectTimes}. If it is still behind, that close is yet to come.
   */
  private TimeRanges addReopenedTimes(TimeRanges suspectTimes, long publishedClosedMillis) {
    TimeRanges times =
        suspectTimes.addRanges(TimeRanges.of(ledger.getClosingMillis(), publishedClosedMillis));
    if (!suspectTimes.hasAny()) {
      return times;
    }
    long endMillis = suspectTimes.ranges().getLast().endMillis();
    long nextCloseMillis =
        streamCloseTimes().filter(timeMillis -> timeMillis > endMillis).min().orElse(endMillis);
    return times.addRanges(TimeRanges.of(endMillis, nextCloseMillis));
  }

  private LongStream streamCloseTimes() {
    return LongStream.concat(
        ledger.getClosedInput().recentCloses().stream().mapToLong(Seal::timeMillis),
        LongStream.of(ledger.getClosingMillis()));
  }

  private TimeRanges addLateness(TimeRanges span) {
    if (!span.hasAny() || !(published.source().lateness() instanceof LatenessPlan lateness)) {
      return span;
    }
    long startMillis = span.ranges().getFirst().startMillis();
    long firstMillis = Math.max(0, startMillis - lateness.findMaxAllowedMillis());
    return span.addRanges(TimeRanges.of(published.getLastWindowEnd(firstMillis), startMillis));
  }

  private TimeRanges findPartlyClosedPanes() {
    return TimeRanges.computeUnion(
        streamCloseTimes()
            .filter(timeMillis -> panes.getPaneStart(timeMillis) != timeMillis)
            .mapToObj(this::findPane));
  }

  /** Such an epoch has also voided the commits that were in flight during its update. */
  private TimeRanges findFirstPanesOfUnpublishedEpochs() {
    return TimeRanges.computeUnion(
        ledger.getPlan().history().epochs().stream()
            .filter(epoch -> epoch.splitPaneMillis() != null)
            .map(InputEpoch::fromMillis)
            .filter(timeMillis -> lacksSplit(published.findEpoch(timeMillis)))
            .map(this::findPane));
  }

  /** Returns the unsplit times whose closes the ledger no longer has. */
  private TimeRanges findTimesBeforeKnownCloses() {
    ClosedInput input = ledger.getClosedInput();
    TimeRanges times = TimeRanges.EMPTY;
    if (input.mayHaveDroppedCloses()) {
      for (InputEpoch epoch : published.history().epochs()) {
        TimeRanges laterTimes =
            TimeRanges.of(epoch.fromMillis(), input.recentCloses().getFirst().timeMillis());
        times = lacksSplit(epoch) ? times.addRanges(laterTimes) : times.subtractRanges(laterTimes);
      }
    }
    return times;
  }

  /** Returns the published epochs, split from the first suspect pane that still has input. */
  private List<InputEpoch> splitEpochs(TimeRanges suspectTimes) {
    TimeRanges retainedTimes =
        suspectTimes.subtractRanges(TimeRanges.of(0, ledger.getManifests().getReleasedMillis()));
    if (!retainedTimes.hasAny()) {
      return published.history().epochs();
    }
    long fromMillis = panes.getPaneStart(retainedTimes.ranges().getFirst().startMillis());
    List<InputEpoch> epochs = new ArrayList<>(published.history().epochs());
    InputEpoch first = published.findEpoch(fromMillis);
    if (first.fromMillis() < fromMillis) {
      epochs.add(epochs.indexOf(first) + 1, first.withFromMillis(fromMillis));
    }
    epochs.replaceAll(
        epoch ->
            epoch.fromMillis() >= fromMillis && lacksSplit(epoch)
                ? epoch.withSplitPaneMillis(rule.chooseSplitMillis(epoch.paneMillis(), null))
                : epoch);
    return epochs;
  }

  private boolean lacksSplit(InputEpoch epoch) {
    return epoch.parserVersion() == InputEpoch.RELEASED_PARSER_VERSION
        && epoch.splitPaneMillis() == null
        && rule.chooseSplitMillis(epoch.paneMillis(), null) != null;
  }

  private TimeRanges findPane(long timeMillis) {
    return TimeRanges.of(panes.getPaneStart(timeMillis), panes.getPaneEnd(timeMillis));
  }

  /** A plan lists only its latest updates, so an unlisted first one counts as legacy. */
  private static boolean hasLegacyUpdate(JobPlan plan) {
    List<PlanHistory.AppliedUpdate> updates = plan.history().updates();
    return plan.history().epochs().getFirst().parserVersion() == InputEpoch.RELEASED_PARSER_VERSION
        && !updates.isEmpty()
        && (updates.getFirst().version() > 1 || isLegacy(updates.getFirst()));
  }

  /** The first later update of a job changes its parser_version or its allowed_lateness. */
  private static boolean isLegacy(PlanHistory.AppliedUpdate update) {
    return update.changes().stream()
        .map(JobChange::kind)
        .noneMatch(kind -> kind == JobChange.Kind.SETTING || kind == JobChange.Kind.INPUT_SETTING);
  }
}
