package dev.ridethrough.gateway.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.core.status.SuspectWindows;
import dev.ridethrough.gateway.entry.BoundaryLimit;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.PlanRepair;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the ledger's plan with the control topic's plan of the same version. The first decides
 * which rows are acknowledged and the second which are counted, so a job stops if they differ,
 * unless a {@link PlanRepair} applies. The two must also agree on which windows have closed.
 */
final class PlanGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlanGuard.class);

  private final JobState job;
  private final LedgerClient ledger;

  /** The latest version whose two plans are equal, and need no repair. */
  private int checkedVersion = -1;

  /** The control topic's closed time when this gateway first caught up with the ledger. */
  private long publishedClosedMillis = -1;

  private @Nullable JobUpdate repair;
  private @Nullable JobProblem conflict;

  PlanGuard(JobState job, LedgerClient ledger) {
    this.job = job;
    this.ledger = ledger;
  }

  /** Returns false once the plans conflict. Every request that waits for the ledger then fails. */
  boolean checkPlans() {
    JobPlan published = job.getPlan();
    int version = published.getVersion();
    if (conflict != null
        || version == checkedVersion
        || !ledger.isCaughtUp()
        || version != ledger.getState().getPlan().getVersion()) {
      return conflict == null;
    }
    if (repair == null || repair.plan().getVersion() != version) {
      repair = PlanRepair.planUpdate(ledger.getState(), job).orElse(null);
    }
    if (repair != null) {
      ledger.submitUnlessPending(
          this, new LedgerCommand.UpdatePlan(job.getId(), repair, BoundaryLimit.NONE));
    } else if (published.hasSameDecisions(ledger.getState().getPlan())) {
      if (checkedVersion < 0) {
        SuspectWindows.findProblem(job, (_, _) -> true)
            .ifPresent(problem -> LOGGER.warn("job={}: {}", published.name(), problem.cause()));
      }
      checkedVersion = version;
      ledger.getConditions().markChanged();
    } else {
      stopJob(published);
    }
    return conflict == null;
  }

  /**
   * Closes the windows that are closed in the control topic but open in the replayed ledger, and
   * returns whether there are any. No result would count their rows, so no batch may be admitted.
   */
  boolean closeReopenedWindows() {
    if (!ledger.isCaughtUp()) {
      return false;
    }
    if (publishedClosedMillis < 0) {
      publishedClosedMillis =
          ledger.getState().getPlan().getLastCloseTime(job.getClosedTimeMillis());
    }
    if (ledger.getState().getClosingMillis() >= publishedClosedMillis) {
      return false;
    }
    LedgerCommand command = new LedgerCommand.ForceClose(publishedClosedMillis);
    ledger.submitUnlessPending(command, command);
    return true;
  }

  /** Delays an update, which would otherwise replace the evidence that a repair needs. */
  void awaitRepair(Runnable continuation, Consumer<Exception> failureHandler) {
    ledger
        .getConditions()
        .awaitCondition("the ledger", () -> checkedVersion >= 0, continuation, failureHandler);
  }

  @Nullable JobProblem findProblem() {
    return conflict;
  }

  private void stopJob(JobPlan published) {
    conflict =
        new JobProblem(
            JobProblem.Code.PLAN_CONFLICT,
            ("job=%s takes no input, because its ledger and the control topic have different plans"
                    + " of version=%d")
                .formatted(published.name(), published.getVersion()),
            "restore the copy from before the upgrade and start the earlier release, or export the"
                + " job's results, cancel it and submit it again");
    LOGGER.error(
        "{}: {} and {}",
        conflict.cause(),
        ledger.getState().getPlan().history(),
        published.history());
    ledger
        .getConditions()
        .failPermanently(new IllegalStateException(conflict.cause() + "; " + conflict.remedy()));
  }
}
