package dev.ridethrough.verification.job;

/** The three aggregations of the Gridwell job. */
public enum QueryKind {
  FEEDER_LOAD("feeder_id", "energy_wh", 1),
  DISTRICT_TOP20("district_id", "energy_wh", 20),
  DISTRICT_METERS("district_id", "meter_count", 1);

  private final String keyColumn;
  private final String valueColumn;
  private final int rowLimit;

  QueryKind(String keyColumn, String valueColumn, int rowLimit) {
    this.keyColumn = keyColumn;
    this.valueColumn = valueColumn;
    this.rowLimit = rowLimit;
  }

  public String getKeyColumn() {
    return keyColumn;
  }

  public String getValueColumn() {
    return valueColumn;
  }

  /** Returns the largest number of rows in a group. */
  public int getRowLimit() {
    return rowLimit;
  }
}
