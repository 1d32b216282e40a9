package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.entry.ConditionQueue;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.LedgerWriter.Submission;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** One gateway's access to a job's ledger: it reads the state, and submits commands. */
public final class LedgerClient implements CommandSubmitter {
  private final NodeEnvironment environment;
  private final LogPartition ledgerPartition;
  private final LedgerReader reader;
  private final LedgerWriter writer;
  private final ConditionQueue conditions;
  private final Set<Object> pendingKeys = new HashSet<>();

  public LedgerClient(NodeEnvironment environment, JobState job, LedgerReader.Listener listener) {
    this.environment = environment;
    ledgerPartition = Topics.getLedger(job.getId());
    reader = new LedgerReader(environment, job.getId(), job.getSubmittedPlan(), listener);
    writer = new LedgerWriter(environment, job.getId());
    conditions = new ConditionQueue(environment.clock());
  }

  public LedgerReader getReader() {
    return reader;
  }

  public LedgerWriter getWriter() {
    return writer;
  }

  public ConditionQueue getConditions() {
    return conditions;
  }

  public WatermarkPolicy getPolicy() {
    return reader.getPolicy();
  }

  public LedgerState getState() {
    return reader.getState();
  }

  /**
   * Returns whether the state machine includes everything that was durable when this gateway
   * started.
   */
  public boolean isCaughtUp() {
    return writer.getAppliedSequence() > 0;
  }

  public long estimateClockMillis() {
    return isCaughtUp() ? writer.estimateClockMillis() : getState().getTime().getAppendTimeMillis();
  }

  /** Reports the state once it has every entry that was durable at this call. */
  public void readCurrentState(Callback<LedgerState> callback) {
    environment
        .log()
        .getOffsetRange(
            ledgerPartition,
            Callback.of(
                range ->
                    conditions.awaitCondition(
                        "the ledger",
                        () -> reader.getNextOffset() >= range.endOffset(),
                        () -> callback.handleSuccess(getState()),
                        callback::handleFailure),
                callback::handleFailure));
  }

  @Override
  public void submitCommand(
      LedgerCommand command,
      Consumer<Submission> continuation,
      Consumer<Exception> failureHandler) {
    Submission submission = writer.submitCommand(command);
    conditions.awaitCondition(
        "the ledger",
        submission::isApplied,
        () -> continuation.accept(submission),
        cause -> {
          writer.cancelSubmission(submission);
          failureHandler.accept(cause);
        });
  }

  /**
   * Submits {@code command} with best effort, unless one with an equal {@code key} is pending.
   * Returns whether it did.
   */
  public boolean submitUnlessPending(Object key, LedgerCommand command) {
    boolean isNew = pendingKeys.add(key);
    if (isNew) {
      submitCommand(command, _ -> pendingKeys.remove(key), _ -> pendingKeys.remove(key));
    }
    return isNew;
  }
}
