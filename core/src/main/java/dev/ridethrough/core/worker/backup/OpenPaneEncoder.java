package dev.ridethrough.core.worker.backup;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.RecoveryPlan.BackupMode;
import dev.ridethrough.core.state.operator.Completeness;
import dev.ridethrough.core.state.partition.Pane;
import dev.ridethrough.core.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses how completely a checkpoint keeps an open pane of one partition, and encodes it. */
final class OpenPaneEncoder {
  private final JobPlan plan;
  private final PartitionState state;
  private final List<OperatorBackups> operators;

  OpenPaneEncoder(JobPlan plan, PartitionState state, List<OperatorBackups> operators) {
    this.plan = plan;
    this.state = state;
    this.operators = operators;
  }

  BackupStream.EncodedPane encodePane(BackupStream stream, Pane pane, long eventTimeMillis) {
    boolean allowsOmission = allowsOmission(stream, pane);
    boolean omitsLightKeys = false;
    List<byte[]> segments = new ArrayList<>();
    for (int index = 0; index < plan.aggregations().size(); index++) {
      int aggregationIndex = index;
      List<OperatorBackups> readers = listReaders(aggregationIndex);
      OperatorBackups shortest = readers.getFirst();
      // Rows arrive later than their event time, so the clock alone overstates the pane's phase.
      long coveredMillis =
          Math.clamp(
              Math.min(
                  eventTimeMillis - pane.getStartMillis(),
                  shortest.estimateSpanMillis(pane.getRowCount())),
              1,
              plan.paneMillis());
      Completeness completeness =
          chooseCompleteness(readers, pane, coveredMillis, allowsOmission && isOnePane(shortest));
      omitsLightKeys |= completeness.omitsLightKeys();
      shortest.measureBackup(
          () -> {
            segments.add(
                stream.encodeSegments(
                    aggregationIndex, List.of(pane.getSegment(aggregationIndex)), completeness));
            return segments.getLast().length;
          });
    }
    return new BackupStream.EncodedPane(segments, omitsLightKeys);
  }

  /** A key that is light in the pane may be heavy in a longer window, which must not need it. */
  private boolean allowsOmission(BackupStream stream, Pane pane) {
    return plan.recovery().backupMode() == BackupMode.ADAPTIVE
        && pane.getStartMillis() == state.getLiveAssembler().getSealedTimeMillis()
        && operators.stream()
            .allMatch(operator -> isOnePane(operator) || operator.canReplayOpenPane(stream));
  }

  /** Returns the strictest choice of the readers, the first of which has the shortest window. */
  private Completeness chooseCompleteness(
      List<OperatorBackups> readers, Pane pane, long coveredMillis, boolean allowsOmission) {
    List<Completeness> choices =
        readers.stream()
            .map(
                reader ->
                    reader.chooseCompleteness(
                        coveredMillis, pane.getLossCount() + 1, allowsOmission))
            .toList();
    if (plan.recovery().backupMode() == BackupMode.FULL || choices.contains(Completeness.EXACT)) {
      return Completeness.EXACT;
    }
    Completeness shortest = choices.getFirst();
    return new Completeness(
        choices.stream().flatMap(choice -> choice.reductions().stream()).distinct().toList(),
        choices.stream().mapToDouble(Completeness::relativeError).min().orElseThrow(),
        choices.stream().mapToDouble(Completeness::absoluteError).min().orElseThrow(),
        shortest.fanIn(),
        coveredMillis,
        shortest.windowMillis(),
        shortest.omitsLightKeys(),
        shortest.hints());
  }

  /** Returns the operators of an aggregation, in order of window size. */
  private List<OperatorBackups> listReaders(int aggregationIndex) {
    return operators.stream()
        .filter(operator -> operator.getPlan().aggregationIndex() == aggregationIndex)
        .sorted(Comparator.comparingLong(operator -> operator.getPlan().window().sizeMillis()))
        .toList();
  }

  private boolean isOnePane(OperatorBackups operator) {
    return operator.getPlan().window().sizeMillis() == plan.paneMillis();
  }
}
