package dev.ridethrough.sql;

import org.apache.calcite.sql.SqlNode;

/** An error in the SQL of one query, which {@link JobPlanner} locates in the job file. */
final class QueryException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int lineIndex;

  QueryException(int lineIndex, String message) {
    super(message);
    this.lineIndex = Math.max(0, lineIndex);
  }

  QueryException(SqlNode node, String message) {
    this(node.getParserPosition().getLineNum() - 1, message);
  }

  static QueryException refuseConstruct(SqlNode node, String construct) {
    return new QueryException(node, construct + " is not supported");
  }

  static QueryException refuseConstruct(SqlNode node, String construct, String alternative) {
    return new QueryException(node, construct + " is not supported; " + alternative);
  }

  /** Returns the line within the SQL text, from 0. */
  int getLineIndex() {
    return lineIndex;
  }
}
