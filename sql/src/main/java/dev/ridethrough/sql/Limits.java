package dev.ridethrough.sql;

import dev.ridethrough.core.node.Log;
import java.time.Duration;

/** The limits of a job file. docs/job-file.md lists them. */
final class Limits {
  static final int MAX_FILE_LENGTH = 64 << 10;

  /** The file and its plan share one control record, where a character may take 6 bytes. */
  static final int MAX_PLAN_BYTES = Log.MAX_RECORD_BYTES / 2;

  static final int MAX_NAME_LENGTH = 64;
  static final int MAX_COLUMN_COUNT = 256;
  static final int MAX_QUERY_COUNT = 64;
  static final int MAX_PARTITION_COUNT = 4096;

  /** The digit count that always fits in a {@code long}. */
  static final int MAX_STORED_PRECISION = 18;

  static final int MAX_COMPUTED_PRECISION = 38;
  static final long MIN_WINDOW_MILLIS = 1000;
  static final long MAX_WINDOW_MILLIS = Duration.ofDays(31).toMillis();
  static final int MAX_SLIDES_PER_WINDOW = 3600;

  /** The ledger keeps the manifests of every pane within the allowed lateness. */
  static final int MAX_LATE_PANE_COUNT = 10_000;

  static final int MAX_RANKING_LIMIT = 10_000;
  static final int MAX_GROUPING_SET_COUNT = 64;

  /** GROUPING() of all keys is an INT in other engines. */
  static final int MAX_GROUPING_KEY_COUNT = 31;

  /** A view counts at each use. */
  static final int MAX_RELATION_COUNT = 512;

  static final int MAX_NESTING_DEPTH = 64;
  static final int MAX_EXPRESSION_NODE_COUNT = 4000;

  private Limits() {}
}
