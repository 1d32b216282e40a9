package dev.ridethrough.core.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;

/** The latest recoveries of one job. Only the last one can be in progress. */
final class RecoveryHistory {
  static final int MAX_RECOVERY_COUNT = 64;

  private final List<Recovery> recoveries;

  RecoveryHistory(List<Recovery> recoveries) {
    this.recoveries = new ArrayList<>(recoveries);
  }

  List<Recovery> listRecoveries() {
    return List.copyOf(recoveries);
  }

  void addFailure(String workerId, List<Integer> partitions, long timeMillis) {
    Recovery current =
        isInProgress()
            ? recoveries.removeLast()
            : new Recovery(timeMillis, null, List.of(), List.of());
    recoveries.add(
        new Recovery(
            current.startMillis(),
            null,
            computeUnion(current.workerIds(), List.of(workerId)),
            computeUnion(current.pendingPartitions(), partitions)));
    if (recoveries.size() > MAX_RECOVERY_COUNT) {
      recoveries.removeFirst();
    }
  }

  void completePartitions(Collection<Integer> partitions, long timeMillis) {
    if (isInProgress()) {
      Recovery current = recoveries.removeLast();
      List<Integer> pending = new ArrayList<>(current.pendingPartitions());
      pending.removeAll(new HashSet<>(partitions));
      Long endMillis = pending.isEmpty() ? Math.max(timeMillis, current.startMillis()) : null;
      recoveries.add(
          new Recovery(
              current.startMillis(), endMillis, current.workerIds(), List.copyOf(pending)));
    }
  }

  private boolean isInProgress() {
    return !recoveries.isEmpty() && recoveries.getLast().endMillis() == null;
  }

  private static <T extends Comparable<T>> List<T> computeUnion(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().sorted().toList();
  }
}
