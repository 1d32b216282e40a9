package dev.ridethrough.worker.merge;

import dev.ridethrough.core.block.PaneTerm;
import dev.ridethrough.core.merge.PartialBatch;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest batch of each of this worker's partitions for the {@link EarlyMergeTree}. Exact
 * batches are sent in groups, and a change of one member makes the whole group unsent.
 */
final class EarlyInputs {
  /** A larger batch costs more to merge twice than an early result gains. */
  static final long MAX_BATCH_BYTES = 1 << 20;

  /** One partition's batch of one window. */
  static final class Input {
    final EarlyWindowKey window;
    final PartialBatch batch;
    final PaneTerm term;

    /** A hedge's batches are combined apart, since their primary may have sent them too. */
    private final @Nullable NodeIdentity primary;

    private List<Input> group = List.of();

    /** The batch of the seal that this one stands for, until {@link #holdEndMillis}. */
    private @Nullable PartialBatch heldBatch;

    private long holdEndMillis;

    Input(
        EarlyWindowKey window, PartialBatch batch, PaneTerm term, @Nullable NodeIdentity primary) {
      this.window = window;
      this.batch = batch;
      this.term = term;
      this.primary = primary;
    }

    private boolean supersedes(Input other) {
      return term.blockCount() == other.term.blockCount()
          ? batch.exact() && !other.batch.exact()
          : term.blockCount() > other.term.blockCount();
    }

    private boolean canCombine(Input other) {
      return window.equals(other.window)
          && Objects.equals(primary, other.primary)
          && batch.exact()
          && other.batch.exact();
    }
  }

  private record InputKey(int partition, int operatorIndex, long endMillis) {
    InputKey(PartialBatch batch) {
      this(batch.getFirstInput(), batch.operatorIndex(), batch.getLastEndMillis());
    }
  }

  private final Map<InputKey, Input> inputs = new LinkedHashMap<>();
  private final SequencedSet<InputKey> unsentKeys = new LinkedHashSet<>();

  /** Ignores {@code input} unless it has more blocks than the previous one, or has become exact. */
  void addInput(Input input) {
    InputKey key = new InputKey(input.batch);
    Input previous = inputs.get(key);
    if (previous != null) {
      if (!input.supersedes(previous)) {
        return;
      }
      for (Input member : previous.group) {
        member.group = List.of();
        unsentKeys.add(new InputKey(member.batch));
      }
    }
    inputs.put(key, input);
    unsentKeys.add(key);
  }

  /** Holds {@code sealedBatch}, whose window has been added, if the input is equivalent to it. */
  void holdBatch(PartialBatch sealedBatch, PaneTerm term, long holdEndMillis) {
    Input input = Objects.requireNonNull(inputs.get(new InputKey(sealedBatch)));
    if (input.term.equals(term) && input.batch.ends().equals(sealedBatch.ends())) {
      input.heldBatch = sealedBatch;
      input.holdEndMillis = holdEndMillis;
    }
  }

  /** Returns the window of {@code batch} while that is held, or else null. */
  @Nullable EarlyWindowKey findHeldWindow(PartialBatch batch, long nowMillis) {
    Input input = inputs.isEmpty() ? null : inputs.get(new InputKey(batch));
    return input != null && batch.equals(input.heldBatch) && nowMillis < input.holdEndMillis
        ? input.window
        : null;
  }

  /** Returns unsent inputs that can be combined, or nothing if all are sent. */
  List<Input> takeGroup() {
    List<Input> group = new ArrayList<>();
    long byteCount = 0;
    for (InputKey key : List.copyOf(unsentKeys)) {
      Input input = Objects.requireNonNull(inputs.get(key));
      if (group.isEmpty()
          || (group.getFirst().canCombine(input)
              && byteCount + input.batch.countBytes() <= MAX_BATCH_BYTES)) {
        byteCount += input.batch.countBytes();
        group.add(input);
        input.group = group;
        unsentKeys.remove(key);
      }
    }
    return group;
  }

  void dropInputs(Predicate<EarlyWindowKey> filter) {
    inputs.values().removeIf(input -> filter.test(input.window));
    unsentKeys.retainAll(inputs.keySet());
  }
}
