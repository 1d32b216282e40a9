package dev.ridethrough.sql;

/** A construct of a query whose result deliberately differs from Flink's; see docs/flink.md. */
enum FlinkDifference {
  INTEGER_MEAN("AVG and variances of integers are decimals here, and Flink truncates them"),
  QUOTIENT_SCALE(
      "a decimal quotient has the larger scale of its operands, at least 6, and Flink may keep more"
          + " digits; CAST an operand to the scale that you need"),
  NULL_RANK(
      "a NULL aggregate ranks last in ascending order, and first in Flink; write NULLS FIRST or"
          + " NULLS LAST"),
  TABLE_TIME(
      "a change of a table applies only to event times after its arrival, and Flink's temporal join"
          + " also applies it to earlier records that it has not joined yet");

  private final String description;

  FlinkDifference(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
