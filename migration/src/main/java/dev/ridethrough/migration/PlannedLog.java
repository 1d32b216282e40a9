package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.migration.CopyPlan.Piece;
import java.util.List;
import java.util.function.Consumer;

/** Reads the only partition of a topic as its {@link CopyPlan} would copy it. */
record PlannedLog(CopyPlan plan, PieceReader reader) implements SourceLog {
  interface PieceReader {
    List<LogRecord> readPiece(LogPartition partition, Piece piece);
  }

  @Override
  public List<Range> listRanges(String topic) {
    return topic.equals(plan.partition().topic()) && !plan.pieces().isEmpty()
        ? List.of(
            new Range(
                plan.partition(), "", plan.startOffset(), plan.pieces().getLast().endOffset()))
        : List.of();
  }

  @Override
  public void readRecords(Range range, Consumer<List<LogRecord>> consumer) {
    plan.pieces().stream()
        .filter(piece -> piece.endOffset() > range.startOffset())
        .map(
            piece ->
                reader.readPiece(plan.partition(), piece).stream()
                    .filter(record -> record.offset() >= range.startOffset())
                    .filter(record -> record.offset() < range.endOffset())
                    .toList())
        .filter(records -> !records.isEmpty())
        .forEach(consumer);
  }
}
