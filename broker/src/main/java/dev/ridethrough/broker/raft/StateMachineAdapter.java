package dev.ridethrough.broker.raft;

import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Presents a {@link ReplicatedState} to MicroRaft, which would log its failures and continue. */
final class StateMachineAdapter implements StateMachine {
  private static final byte[] EMPTY_ENTRY = {};

  private final ReplicatedState state;
  private final RandomGenerator random;
  private @Nullable Throwable failure;
  private boolean hasStarted;

  StateMachineAdapter(ReplicatedState state, RandomGenerator random) {
    this.state = state;
    this.random = random;
  }

  /** Throws if any call has failed, since the state may then differ from that of the others. */
  void checkFailure() {
    if (failure != null) {
      throw new IllegalStateException("the replicated state machine failed", failure);
    }
  }

  /** Until this call, a term has no entry, so its leader commits nothing. */
  void markStarted() {
    hasStarted = true;
  }

  private void runChecked(Runnable action) {
    checkFailure();
    try {
      action.run();
    } catch (RuntimeException | Error cause) {
      failure = cause;
      throw cause;
    }
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    if (operation instanceof byte[] entry && entry.length > 0) {
      runChecked(() -> state.applyEntry(commitIndex, entry));
    }
    return EMPTY_ENTRY;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    runChecked(() -> chunkConsumer.accept(state.encodeSnapshot()));
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    runChecked(() -> state.restoreSnapshot((byte[]) chunks.getFirst()));
  }

  @Override
  public @Nullable Object getNewTermOperation() {
    return hasStarted ? state.encodeTermEntry(random.nextLong(1, Long.MAX_VALUE)) : null;
  }
}
