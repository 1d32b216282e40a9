package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.status.JobProblem;
import dev.ridethrough.gateway.commit.UnreleasedInput;
import dev.ridethrough.gateway.ledger.LedgerState;
import dev.ridethrough.gateway.sealing.SealLimit;
import org.jspecify.annotations.Nullable;

/**
 * Seals a job's closed windows only as far as the index has room for their results. No refusal of
 * input can ensure that: one record may have any number of hopping windows, and the producer that
 * holds open windows must be served. The remaining input waits in the log until results expire.
 */
final class SealPacer implements SealLimit {
  private static final long CHECK_INTERVAL_MILLIS = 100;

  private final Clock clock;
  private final JobResults job;
  private final IndexAdmission admission;
  private final Runnable barrierListener;
  private long untilMillis;
  private @Nullable JobProblem problem;
  private long nextCheckMillis = Long.MIN_VALUE;
  private boolean isAwaitingBarrier;

  /** {@code barrierListener} must make the job's duty cycle run. */
  SealPacer(Clock clock, JobResults job, IndexAdmission admission, Runnable barrierListener) {
    this.clock = clock;
    this.job = job;
    this.admission = admission;
    this.barrierListener = barrierListener;
  }

  @Override
  public Decision decideSeal(LedgerState state, long sealedMillis) {
    untilMillis = Math.max(untilMillis, sealedMillis);
    if (untilMillis < state.getClosedMillis()
        && !isAwaitingBarrier
        && clock.getMonotonicMillis() >= nextCheckMillis) {
      checkRoom(UnreleasedInput.fromState(state), state.getClosedMillis());
    }
    return untilMillis < state.getClosedMillis()
        ? new Decision(state.getPlan().getLastCloseTime(untilMillis), problem)
        : new Decision(state.getClosedMillis(), null);
  }

  /** A large step follows a barrier, because an index that is behind would seem to have room. */
  private void checkRoom(UnreleasedInput input, long closedMillis) {
    UnfinishedWindows windows = new UnfinishedWindows(job, input);
    long timeMillis = findSealableMillis(windows, closedMillis);
    if (timeMillis == closedMillis
        && !admission.isBacklog(windows.computeIndexBytes(untilMillis, closedMillis))) {
      untilMillis = closedMillis;
      return;
    }
    if (timeMillis < closedMillis) {
      nextCheckMillis = clock.getMonotonicMillis() + CHECK_INTERVAL_MILLIS;
    }
    if (timeMillis > untilMillis) {
      isAwaitingBarrier = true;
      barrierListener.run();
      job.getBarrier()
          .awaitBarrier(
              Callback.of(
                  _ -> {
                    isAwaitingBarrier = false;
                    untilMillis =
                        findSealableMillis(new UnfinishedWindows(job, input), closedMillis);
                  },
                  _ -> isAwaitingBarrier = false));
    }
  }

  /** Returns the latest time whose pending windows fit, but none before {@code untilMillis}. */
  private long findSealableMillis(UnfinishedWindows windows, long closedMillis) {
    long pendingBytes = windows.computeIndexBytes(0, closedMillis);
    long roomBytes = admission.computeSealRoomBytes(job);
    problem = null;
    if (pendingBytes == 0 || pendingBytes <= roomBytes) {
      return Math.max(untilMillis, closedMillis);
    }
    if (!admission.isBacklog(roomBytes)) {
      problem = describePause(pendingBytes);
    }
    long lowMillis = untilMillis;
    long highMillis = closedMillis;
    while (highMillis - lowMillis > 1) {
      long middleMillis = (lowMillis + highMillis) >>> 1;
      if (windows.computeIndexBytes(0, middleMillis) <= roomBytes) {
        lowMillis = middleMillis;
      } else {
        highMillis = middleMillis;
      }
    }
    return lowMillis;
  }

  private JobProblem describePause(long pendingBytes) {
    return new JobProblem(
        JobProblem.Code.RESULT_INDEX_FULL,
        ("the job's %d retained result windows fill a gateway's memory, so up to %d closed windows"
                + " wait for them to expire, and need %d MiB more; their input is kept")
            .formatted(
                job.countWindows(),
                pendingBytes / JobResults.WINDOW_INDEX_BYTES,
                Math.ceilDiv(pendingBytes, 1 << 20)),
        "shorten results.retention with `job update`, repair a failing sink, or raise the heap of"
            + " all gateways");
  }
}
