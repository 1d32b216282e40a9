package dev.ridethrough.gateway.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.ShardReader;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.core.table.TableSink;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.ledger.LedgerClient;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds one key's row at one event time, by a scan of the key's shard. */
final class RowQuery {
  private static final long STALL_TIMEOUT_MILLIS = 10_000;

  /** Keeps the row that applies at the query's time, which no change's effective time exceeds. */
  private final class Match implements TableSink {
    @Nullable List<@Nullable Object> values;
    long startMillis = Long.MIN_VALUE;
    long validFromMillis;
    boolean followsDeletion;

    @Override
    public void applyRows(int rowsTableIndex, Block block, long effectiveMillis) {
      int endRow = rowsTableIndex == tableIndex ? block.getFirstRow(partition + 1) : 0;
      for (int row = block.getFirstRow(partition); row < endRow; row++) {
        if (key.equals(block.getValue(table.primaryKeyIndex(), row))) {
          applyRow(block, row, TableShards.getStartMillis(table, block, row, effectiveMillis));
        }
      }
    }

    @Override
    public void startReplacement(int replacedTableIndex, long effectiveMillis) {
      if (replacedTableIndex == tableIndex) {
        values = null;
        startMillis = effectiveMillis;
        validFromMillis = Long.MIN_VALUE;
      }
    }

    private void applyRow(Block block, int row, long rowStartMillis) {
      boolean isDeletion = TableShards.isDeletion(table, block, row);
      long rowValidFromMillis = TableShards.getValidFromMillis(table, block, row);
      boolean isLater =
          rowStartMillis > startMillis
              || (rowStartMillis == startMillis && rowValidFromMillis >= validFromMillis);
      boolean replacesRow = isDeletion || followsDeletion || isLater;
      followsDeletion = isDeletion;
      if (rowStartMillis <= timeMillis && replacesRow) {
        startMillis = rowStartMillis;
        validFromMillis = rowValidFromMillis;
        values =
            isDeletion
                ? null
                : IntStream.range(0, table.columns().size())
                    .mapToObj(column -> block.getValue(column, row))
                    .toList();
      }
    }
  }

  private final Clock clock;
  private final int tableIndex;
  private final TablePlan table;
  private final Object key;
  private final int partition;
  private final long version;
  private final long timeMillis;
  private final Callback<Optional<List<@Nullable Object>>> callback;
  private final ShardReader<Match> reader;
  private final MemoryPool.Reservation memory;
  private long deadlineMillis;

  /** Reads every change that {@code ledger} has now. {@code keys} has one row. */
  RowQuery(
      NodeEnvironment environment,
      UUID jobId,
      LedgerClient ledger,
      int tableIndex,
      ColumnVector keys,
      Callback<Optional<List<@Nullable Object>>> callback) {
    this.tableIndex = tableIndex;
    this.callback = callback;
    clock = environment.clock();
    JobPlan plan = ledger.getState().getPlan();
    TableShards shards = TableShards.fromPlan(plan);
    table = plan.tables().get(tableIndex);
    key = Objects.requireNonNull(keys.getValue(0));
    partition = PlainBlocks.computePartitions(keys, shards.getPartitionCount(table))[0];
    version = ledger.getState().getTables().getVersion();
    timeMillis =
        Math.max(clock.getEpochMillis(), ledger.getState().getTables().getEffectiveMillis());
    reader =
        new ShardReader<>(
            environment.log(),
            Topics.getTableShard(jobId, shards.getShard(table, partition)),
            Log.ReadClass.REPLAY,
            () -> ledger.getState().getPlan(),
            List.of(partition),
            _ -> new Match());
    memory = environment.memory().createReservation("table reads of job=" + plan.name());
    deadlineMillis = clock.getMonotonicMillis() + STALL_TIMEOUT_MILLIS;
  }

  /** Reads one record or applies one block, or returns false. */
  boolean runStep() {
    boolean hasWorked = reader.getVersion(partition) < version && reader.runStep();
    deadlineMillis = hasWorked ? clock.getMonotonicMillis() + STALL_TIMEOUT_MILLIS : deadlineMillis;
    return hasWorked;
  }

  /** Returns whether it has reported its outcome. */
  boolean reportIfDone() {
    if (reader.getVersion(partition) >= version) {
      close();
      callback.handleSuccess(Optional.ofNullable(reader.getSink(partition).values));
    } else if (!memory.tryResize(reader.getPendingBytes())) {
      failQuery(
          new IngestRefusedException(
              IngestRefusedException.Reason.OVERLOADED,
              ("the read of table=%s needs %d bytes, which this gateway lacks; retry, or restart"
                      + " it with a larger -Xmx")
                  .formatted(table.name(), reader.getPendingBytes())));
    } else if (clock.getMonotonicMillis() >= deadlineMillis) {
      failQuery(
          new TimeoutException(
              "the log returned no record of table=%s for %d ms"
                  .formatted(table.name(), STALL_TIMEOUT_MILLIS)));
    } else {
      return false;
    }
    return true;
  }

  void failQuery(Exception cause) {
    close();
    callback.handleFailure(cause);
  }

  private void close() {
    reader.close();
    memory.close();
  }
}
