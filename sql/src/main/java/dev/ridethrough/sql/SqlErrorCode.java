package dev.ridethrough.sql;

/** The kind of an error in a job's definition. Unlike a message, a code never changes. */
public enum SqlErrorCode {
  SYNTAX_ERROR("42601"),
  NOT_SUPPORTED("0A000"),
  TABLE_NOT_FOUND("42P01"),
  COLUMN_NOT_FOUND("42703"),
  AMBIGUOUS_COLUMN("42702"),
  DUPLICATE_COLUMN("42701"),
  RESERVED_NAME("42939"),
  TYPE_MISMATCH("42804"),
  INVALID_GROUPING("42803"),
  /** An error in a window function or an OVER clause. */
  INVALID_WINDOW("42P20"),
  INVALID_TIMESTAMP("22007"),
  NUMBER_OUT_OF_RANGE("22003"),
  INVALID_ARGUMENT("22023"),
  /** A key of the definition is unknown or missing, or has an invalid value. */
  INVALID_SETTING("22023"),
  LIMIT_EXCEEDED("54000");

  private final String sqlState;

  SqlErrorCode(String sqlState) {
    this.sqlState = sqlState;
  }

  /** Returns the SQLSTATE that PostgreSQL has for this kind of error. */
  public String getSqlState() {
    return sqlState;
  }
}
