package dev.ridethrough.sql;

import org.apache.calcite.sql.SqlNode;

/** An error in the SQL of one query, which {@link JobPlanner} locates in the job file. */
final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SqlErrorCode errorCode;
  private final int lineIndex;

  QueryException(SqlErrorCode errorCode, int lineIndex, String message) {
    super(message);
    this.errorCode = errorCode;
    this.lineIndex = Math.max(0, lineIndex);
  }

  QueryException(SqlErrorCode errorCode, SqlNode node, String message) {
    this(errorCode, node.getParserPosition().getLineNum() - 1, message);
  }

  static QueryException refuseConstruct(SqlNode node, String construct) {
    return new QueryException(SqlErrorCode.NOT_SUPPORTED, node, construct + " is not supported");
  }

  static QueryException refuseConstruct(SqlNode node, String construct, String alternative) {
    return new QueryException(
        SqlErrorCode.NOT_SUPPORTED, node, construct + " is not supported; " + alternative);
  }

  SqlErrorCode getErrorCode() {
    return errorCode;
  }

  /** Returns the line within the SQL text, from 0. */
  int getLineIndex() {
    return lineIndex;
  }
}
