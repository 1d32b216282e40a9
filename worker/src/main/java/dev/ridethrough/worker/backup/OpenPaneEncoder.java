package dev.ridethrough.worker.backup;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.worker.backup.policy.BackupPolicy;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.partition.Pane;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Chooses how completely an open-pane backup keeps an open pane of one partition, and encodes it.
 */
final class OpenPaneEncoder {
  private final JobPlan plan;
  private final BackupPolicy policy;
  private final PartitionState state;
  private final List<OperatorBackups> operators;
  private final Map<Integer, List<OperatorBackups>> readersByAggregation = new HashMap<>();

  OpenPaneEncoder(JobPlan plan, PartitionState state, List<OperatorBackups> operators) {
    this.plan = plan;
    policy = BackupPolicy.fromPlan(plan);
    this.state = state;
    this.operators = operators;
  }

  /** Returns a backup of each aggregation, and records them in {@code held}. */
  List<byte[]> encodePane(BackupStream stream, Pane pane, HeldPane held, long eventTimeMillis) {
    // A key that is light in the pane may be heavy in a longer window. Either all of those have
    // time to read the pane again, or the open-pane backup keeps what their own backups kept.
    boolean servesLongerWindows =
        operators.stream()
            .anyMatch(operator -> !isOnePane(operator) && !operator.canReplayOpenPane(stream));
    boolean allowsOmission =
        policy.allowsOmission()
            && pane.getStartMillis() == state.getLiveAssembler().getSealedTimeMillis();
    if (servesLongerWindows && held.omitsLightKeys()) {
      held.discardBackups();
    }
    List<byte[]> backups = new ArrayList<>();
    for (AggregationState aggregation : state.listAggregations()) {
      int index = backups.size();
      List<OperatorBackups> readers =
          readersByAggregation.computeIfAbsent(index, this::listReaders);
      if (readers.isEmpty()) {
        // Its queries were removed, so the segment is empty.
        backups.add(aggregation.encodeBackup(List.of(pane.getSegment(index)), Completeness.EXACT));
        continue;
      }
      List<Segment> earlierParts = new ArrayList<>();
      boolean omits = allowsOmission && isOnePane(readers.getFirst());
      for (OperatorBackups reader : readers) {
        if (servesLongerWindows && !isOnePane(reader)) {
          omits &= earlierParts.addAll(reader.listTumblingWindowParts());
        }
      }
      Completeness completeness = chooseCompleteness(readers, pane, eventTimeMillis, omits);
      Segment segment = pane.getSegment(index);
      readers
          .getFirst()
          .measureBackup(
              () -> {
                backups.add(
                    aggregation.encodeOpenPaneBackup(
                        segment, completeness, held.allowsIncrement(index), earlierParts));
                return backups.getLast().length;
              });
      held.addBackup(index, backups.getLast(), !servesLongerWindows);
    }
    return backups;
  }

  /** Returns the strictest choice of the readers, the first of which has the shortest window. */
  private Completeness chooseCompleteness(
      List<OperatorBackups> readers, Pane pane, long eventTimeMillis, boolean allowsOmission) {
    // Rows arrive later than their event time, so the clock alone overstates the pane's phase.
    long coveredMillis =
        Math.clamp(
            Math.min(
                eventTimeMillis - pane.getStartMillis(),
                readers.getFirst().estimateSpanMillis(pane.getRowCount())),
            1,
            plan.paneMillis());
    Completeness strictest = null;
    for (OperatorBackups reader : readers) {
      Completeness choice =
          reader.chooseCompleteness(coveredMillis, pane.getLossCount() + 1, allowsOmission);
      if (!policy.allowsRounding()
          || !choice.allowsError()
          || reader.prefersExactOpenPane(policy)) {
        return Completeness.EXACT;
      }
      strictest = strictest == null ? choice : strictest.restrictTo(choice);
    }
    return Objects.requireNonNull(strictest);
  }

  /** Returns the operators of an aggregation, in order of window size. */
  private List<OperatorBackups> listReaders(int aggregationIndex) {
    return operators.stream()
        .filter(operator -> operator.getPlan().aggregationIndex() == aggregationIndex)
        .sorted(Comparator.comparingLong(operator -> operator.getPlan().window().sizeMillis()))
        .toList();
  }

  private boolean isOnePane(OperatorBackups operator) {
    return state
        .getPaneLayout()
        .isOnePane(operator.getPlan().window(), state.getLiveAssembler().getSealedTimeMillis());
  }
}
