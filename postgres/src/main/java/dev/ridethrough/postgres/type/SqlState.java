package dev.ridethrough.postgres.type;

import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.sql.SqlErrorCode;

/** The SQLSTATE of an error or a notice. Errors that a job's SQL can also have share its codes. */
public enum SqlState {
  WARNING("01000"),
  PROTOCOL_VIOLATION("08P01"),
  NOT_SUPPORTED(SqlErrorCode.NOT_SUPPORTED),
  /** The columns of a prepared statement have changed. */
  STALE_STATEMENT(SqlErrorCode.NOT_SUPPORTED),
  MORE_THAN_ONE_ROW("21000"),
  NUMBER_OUT_OF_RANGE(SqlErrorCode.NUMBER_OUT_OF_RANGE),
  INVALID_TIME("22007"),
  TIME_OUT_OF_RANGE("22008"),
  DIVISION_BY_ZERO("22012"),
  INVALID_ENCODING("22021"),
  INVALID_ARGUMENT(SqlErrorCode.INVALID_ARGUMENT),
  INVALID_TEXT("22P02"),
  INVALID_BINARY("22P03"),
  READ_ONLY("25006"),
  NO_TRANSACTION("25P01"),
  FAILED_TRANSACTION("25P02"),
  IDLE_TIMEOUT("25P03"),
  STATEMENT_NOT_FOUND("26000"),
  TLS_REQUIRED("28000"),
  INVALID_PASSWORD("28P01"),
  CURSOR_NOT_FOUND("34000"),
  PERMISSION_DENIED("42501"),
  SYNTAX_ERROR(SqlErrorCode.SYNTAX_ERROR),
  AMBIGUOUS_COLUMN(SqlErrorCode.AMBIGUOUS_COLUMN),
  COLUMN_NOT_FOUND(SqlErrorCode.COLUMN_NOT_FOUND),
  OBJECT_NOT_FOUND("42704"),
  AMBIGUOUS_FUNCTION("42725"),
  INVALID_GROUPING(SqlErrorCode.INVALID_GROUPING),
  TYPE_MISMATCH(SqlErrorCode.TYPE_MISMATCH),
  FUNCTION_NOT_FOUND("42883"),
  TABLE_NOT_FOUND(SqlErrorCode.TABLE_NOT_FOUND),
  PARAMETER_NOT_FOUND("42P02"),
  DUPLICATE_CURSOR("42P03"),
  DUPLICATE_STATEMENT("42P05"),
  INVALID_QUERY("42000"),
  OUT_OF_MEMORY("53200"),
  TOO_MANY_CONNECTIONS("53300"),
  LIMIT_EXCEEDED(SqlErrorCode.LIMIT_EXCEEDED),
  CANCELED("57014"),
  /** Another gateway, or a later attempt, may succeed. */
  UNAVAILABLE("57P03"),
  INTERNAL_ERROR("XX000");

  private final String code;

  SqlState(String code) {
    this.code = code;
  }

  SqlState(SqlErrorCode errorCode) {
    this(errorCode.getSqlState());
  }

  static SqlState fromErrorCode(ErrorCode errorCode) {
    return switch (errorCode) {
      case UNAUTHENTICATED -> INVALID_PASSWORD;
      case PERMISSION_DENIED -> PERMISSION_DENIED;
      case JOB_NOT_FOUND, QUERY_NOT_FOUND -> TABLE_NOT_FOUND;
      case RESOURCE_EXHAUSTED -> OUT_OF_MEMORY;
      case UNAVAILABLE -> UNAVAILABLE;
      default -> INVALID_ARGUMENT;
    };
  }

  public String getCode() {
    return code;
  }

  /** {@code message} is a format string. */
  @SuppressWarnings("AnnotateFormatMethod")
  public PostgresException createError(String message, Object... arguments) {
    return new PostgresException(this, message.formatted(arguments));
  }
}
