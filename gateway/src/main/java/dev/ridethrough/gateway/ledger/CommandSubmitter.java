package dev.ridethrough.gateway.ledger;

import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.function.Consumer;

/** Submits commands to a job's ledger. */
public interface CommandSubmitter {
  /** Runs {@code continuation} once the ledger has applied {@code command}. */
  void submitCommand(
      LedgerCommand command,
      Consumer<LedgerWriter.Submission> continuation,
      Consumer<Exception> failureHandler);
}
