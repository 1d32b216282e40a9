package dev.ridethrough.sql;

/** A construct of a query whose result deliberately differs from Flink's; see docs/flink.md. */
enum FlinkDifference {
  INTEGER_MEAN("AVG and variances of integers are decimals here, and Flink truncates them"),
  QUOTIENT_SCALE(
      "a decimal quotient has the larger scale of its operands, at least 6, and Flink may keep more"
          + " digits; CAST an operand to the scale that you need"),
  PRODUCT_SCALE(
      "a decimal product keeps all its digits, and Flink may round it to 6 fractional digits"),
  FLOAT_CAST("a CAST to FLOAT gives a DOUBLE, with more digits than in Flink"),
  TIMESTAMP_TEXT(
      "a timestamp becomes text with three fractional digits, and in Flink with those of its type;"
          + " use DATE_FORMAT"),
  LOCAL_EPOCH(
      "EXTRACT(EPOCH) counts from 1970 in UTC, and Flink adds the offset of table.local-time-zone"),
  LOCAL_TIMESTAMP(
      "a window's bounds and a CAST to TIMESTAMP are instants, so arithmetic on them follows"
          + " elapsed time across a clock change, and local time in Flink"),
  REPEATED_HOUR(
      "an hour that a clock change repeats has its own windows, and Flink merges them with those of"
          + " its first occurrence"),
  NESTED_CHARACTER_CLASS(
      "a pattern has RE2's syntax, in which '[' and '&&' inside a character class mean something"
          + " else than in Flink"),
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
