package dev.ridethrough.worker;

import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a scan that waits for a manifest whether it is cut off from the log, or the log lacks the
 * manifest. In the second case no other worker could do more, and gateways append it again.
 */
final class ManifestProbe {
  private static final int REPLICA_COUNT = 3;

  /**
   * The wait before the first round, and the duration of each. Two are below the eviction timeout.
   */
  private static final long INTERVAL_MILLIS = 1_000;

  private final NodeEnvironment environment;
  private final LogPartition logPartition;
  private final InputPosition position;
  private final long closedMillis;
  private final List<LogCursor> cursors = new ArrayList<>();
  private long nextRoundMillis;
  private int responseCount;
  private int previousResponseCount;

  /**
   * {@code position} is that of the scan's last record, and {@code closedMillis} the job's closed
   * time.
   */
  ManifestProbe(
      NodeEnvironment environment,
      LogPartition logPartition,
      InputPosition position,
      long closedMillis) {
    this.environment = environment;
    this.logPartition = logPartition;
    this.position = position;
    this.closedMillis = closedMillis;
    nextRoundMillis = environment.clock().getMonotonicMillis() + INTERVAL_MILLIS;
  }

  /** A later close appends another manifest, which a scan that can read the log receives. */
  boolean isManifestMissing(long currentClosedMillis) {
    return currentClosedMillis == closedMillis
        && Math.max(responseCount, previousResponseCount) > REPLICA_COUNT / 2;
  }

  void pollReplicas(long currentClosedMillis) {
    long nowMillis = environment.clock().getMonotonicMillis();
    if (nowMillis >= nextRoundMillis) {
      close();
      nextRoundMillis = nowMillis + INTERVAL_MILLIS;
      previousResponseCount = responseCount;
      responseCount = 0;
      for (int attempt = 1;
          attempt <= REPLICA_COUNT && currentClosedMillis == closedMillis;
          attempt++) {
        cursors.add(
            environment.log().openInputCursor(logPartition, position, Log.ReadClass.LIVE, attempt));
      }
    }
    for (LogCursor cursor : List.copyOf(cursors)) {
      if (cursor.pollRecord() != null || cursor.hasReachedEnd()) {
        responseCount++;
        cursor.close();
        cursors.remove(cursor);
      }
    }
  }

  void close() {
    cursors.forEach(LogCursor::close);
    cursors.clear();
  }
}
