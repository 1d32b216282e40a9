package dev.ridethrough.core.plan;

import java.util.List;
import java.util.Objects;

/**
 * How much a backup may round a measure. A wrong choice costs only availability, because the bounds
 * of a rounded value are always computed.
 */
public enum MeasureAccuracy {
  /** Never rounded, because the query would magnify the error or cannot bound it. */
  EXACT,
  /** Rounded within the budget of {@link QueryPlan#computeMeasureBudget}. */
  BOUNDED;

  /** Returns the accuracy of each measure of one aggregation. The terms of a variance are exact. */
  static List<MeasureAccuracy> chooseAccuracies(List<Measure> measures) {
    return measures.stream().map(measure -> chooseAccuracy(measure, measures)).toList();
  }

  private static MeasureAccuracy chooseAccuracy(Measure measure, List<Measure> measures) {
    return switch (measure.kind()) {
      case MIN, MAX -> BOUNDED;
      case SQUARE_SUM_LOW,
          SQUARE_SUM_HIGH,
          FIRST_VALUE,
          LAST_VALUE,
          DOUBLE_SUM_LOW,
          DOUBLE_SUM_HIGH ->
          EXACT;
      case SUM, COUNT ->
          measures.stream()
                  .anyMatch(
                      other ->
                          other.kind().isSquareSum()
                              && Objects.equals(other.columnIndex(), measure.columnIndex()))
              ? EXACT
              : BOUNDED;
    };
  }
}
