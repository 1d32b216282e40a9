package dev.ridethrough.broker.raft;

import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ReplicatedState} to MicroRaft. */
final class StateMachineAdapter implements StateMachine {
  private static final byte[] EMPTY_ENTRY = {};

  private final ReplicatedState state;
  private final RandomGenerator random;
  private final FailureLatch failures;
  private final BooleanSupplier isRestored;
  private boolean hasStarted;

  StateMachineAdapter(
      ReplicatedState state,
      RandomGenerator random,
      FailureLatch failures,
      BooleanSupplier isRestored) {
    this.isRestored = isRestored;
    this.failures = failures;
    this.state = state;
    this.random = random;
  }

  /** Until this call, a term has no entry, so its leader commits nothing. */
  void markStarted() {
    hasStarted = true;
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    if (operation instanceof byte[] entry && entry.length > 0) {
      failures.runChecked(() -> state.applyEntry(commitIndex, entry));
    }
    return EMPTY_ENTRY;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    failures.runChecked(() -> chunkConsumer.accept(state.encodeSnapshot()));
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    failures.runChecked(() -> state.restoreSnapshot((byte[]) chunks.getFirst()));
  }

  @Override
  public @Nullable Object getNewTermOperation() {
    return hasStarted
        ? state.encodeTermEntry(random.nextLong(1, Long.MAX_VALUE), isRestored.getAsBoolean())
        : null;
  }
}
