package dev.ridethrough.gateway.table;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.block.PlainBlocks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.table.ShardReader;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.core.table.TableRecord;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.core.table.TableSink;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.ledger.LedgerClient;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the changes that would take one table past its limit of keys. While this gateway writes
 * the table, it follows one shard and keeps the hashes of the keys. A copied table is counted
 * exactly, and a partitioned one from a sample of its first partition.
 *
 * <p>The limit protects the workers' memory and no result, so concurrent requests to several
 * gateways may exceed it.
 */
final class TableKeyLimit {
  private static final int PARTITION = TableShards.COPIED_PARTITION;

  /** About one in this many keys of a partitioned table is in the sample. */
  private static final int SAMPLE_INTERVAL = 512;

  /** A sample may exceed its expected size by this many standard deviations. */
  private static final int SAMPLE_TOLERANCE = 5;

  /** A hash set has up to 8/3 slots of 8 bytes for a key. */
  private static final int KEY_BYTES = 22;

  private static final long STALL_TIMEOUT_MILLIS = 10_000;
  private static final long IDLE_TIMEOUT_MILLIS = 120_000;

  /** A change that waits for its admission, or for the reader to see its commit. */
  final class Request {
    private final Iterator<byte[]> uncountedRecords;
    private final Callback<Request> callback;
    private final LongSet addedHashes;
    private final LongSet removedHashes = new LongOpenHashSet(0);
    private long version;
    private long addedCount;
    private boolean awaitsAdmitted;

    private Request(List<byte[]> records, LongSet addedHashes, Callback<Request> callback) {
      this.addedHashes = addedHashes;
      this.uncountedRecords = records.iterator();
      this.callback = callback;
      this.version = ledger.getState().getTables().getVersion();
    }

    /** Must be called once an admitted change has committed or failed. */
    void finishChange() {
      version = ledger.getState().getTables().getVersion();
    }
  }

  private final class Keys implements TableSink {
    final LongSet hashes = new LongOpenHashSet(0);

    @Override
    public void applyRows(int rowsTableIndex, Block block, long effectiveMillis) {
      if (rowsTableIndex == tableIndex) {
        visitSample(block, hashes::add, hashes::remove);
      }
    }

    @Override
    public void startReplacement(int replacedTableIndex, long effectiveMillis) {
      if (replacedTableIndex == tableIndex) {
        hashes.clear();
      }
    }
  }

  private final Clock clock;
  private final LedgerClient ledger;
  private final int tableIndex;
  private final TablePlan table;
  private final int shard;
  private final int hashModulus;
  private final long maxSampleCount;
  private final ShardReader<Keys> reader;
  private final MemoryPool.Reservation memory;
  private final Deque<Request> waitingRequests = new ArrayDeque<>();

  /** The admitted requests that add keys which the reader may lack. */
  private final List<Request> admittedRequests = new ArrayList<>();

  /** By ID of an atomic load, the keys of the parts that this gateway has had. */
  private final SortedMap<Long, LongSet> hashesByLoad = new TreeMap<>();

  private boolean hasCaughtUp;
  private long progressMillis;
  private long requestMillis;

  TableKeyLimit(NodeEnvironment environment, UUID jobId, LedgerClient ledger, int tableIndex) {
    this.ledger = ledger;
    this.tableIndex = tableIndex;
    clock = environment.clock();
    JobPlan plan = ledger.getState().getPlan();
    TableShards shards = TableShards.fromPlan(plan);
    table = plan.tables().get(tableIndex);
    shard = shards.getShard(table, PARTITION);
    int partitionCount = shards.getPartitionCount(table);
    hashModulus = table.partitioned() ? Math.ceilDiv(SAMPLE_INTERVAL, partitionCount) : 1;
    long expectedCount = table.getMaxKeyCount() / partitionCount / hashModulus;
    maxSampleCount =
        expectedCount
            + (table.partitioned()
                ? SAMPLE_TOLERANCE * (long) Math.sqrt((double) expectedCount)
                : 0);
    reader =
        new ShardReader<>(
            environment.log(),
            Topics.getTableShard(jobId, shard),
            Log.ReadClass.REPLAY,
            () -> ledger.getState().getPlan(),
            List.of(PARTITION),
            _ -> new Keys());
    memory = environment.memory().createReservation("table keys of job=" + plan.name());
  }

  /**
   * Fails with an {@link IngestRefusedException} if the table has no room for {@code change},
   * together with the earlier parts of its atomic load. An abandoned load takes no room from
   * another.
   */
  void admitChange(
      TableChange change, TableCommit.@Nullable Part atomicPart, Callback<Request> callback) {
    requestMillis = clock.getMonotonicMillis();
    progressMillis = waitingRequests.isEmpty() ? requestMillis : progressMillis;
    LongSet addedHashes = new LongOpenHashSet(0);
    hashesByLoad
        .keySet()
        .removeIf(id -> !ledger.getState().getTables().getStagedLoads().hasLoad(id));
    if (atomicPart != null) {
      addedHashes = hashesByLoad.getOrDefault(atomicPart.loadId(), addedHashes);
      hashesByLoad.put(atomicPart.loadId(), addedHashes);
    }
    waitingRequests.add(new Request(change.recordsByShard().get(shard), addedHashes, callback));
  }

  /** Works for a few milliseconds, and returns 0 if there was no work. */
  int doWork() {
    int workCount =
        StepDeadline.startStep(clock).repeatAction(() -> advanceRequest() || reader.runStep());
    if (workCount > 0) {
      progressMillis = clock.getMonotonicMillis();
      memory.forceResize(
          (long) KEY_BYTES
                  * (getHashes().size()
                      + hashesByLoad.values().stream().mapToLong(LongSet::size).sum())
              + reader.getPendingBytes());
    } else if (clock.getMonotonicMillis() - progressMillis >= STALL_TIMEOUT_MILLIS
        && !waitingRequests.isEmpty()) {
      failRequests(
          new TimeoutException(
              "the log returned no record of table=%s for %d ms"
                  .formatted(table.name(), STALL_TIMEOUT_MILLIS)));
    }
    return workCount;
  }

  boolean isIdle() {
    return waitingRequests.isEmpty()
        && clock.getMonotonicMillis() - requestMillis >= IDLE_TIMEOUT_MILLIS;
  }

  void failRequests(Exception cause) {
    while (!waitingRequests.isEmpty()) {
      waitingRequests.remove().callback.handleFailure(cause);
    }
  }

  void close() {
    reader.close();
    memory.close();
  }

  /** Counts one record of the first request or decides it, or returns false. */
  private boolean advanceRequest() {
    long readVersion = reader.getVersion(PARTITION);
    admittedRequests.removeIf(admitted -> admitted.version <= readVersion);
    Request request = waitingRequests.peek();
    if (request == null) {
      return false;
    }
    if (request.uncountedRecords.hasNext()) {
      countRecord(request, request.uncountedRecords.next());
      return true;
    }
    hasCaughtUp |= readVersion >= request.version;
    if (request.awaitsAdmitted && !admittedRequests.isEmpty()) {
      return false;
    }
    long reservedCount =
        getHashes().size()
            + admittedRequests.stream().mapToLong(admitted -> admitted.addedCount).sum();
    request.addedCount = request.addedHashes.size();
    // Far below the limit, the changes of other gateways in the last moments do not matter.
    if (request.addedCount > 0
        && (!hasCaughtUp || reservedCount + request.addedCount > maxSampleCount / 2)) {
      if (readVersion < request.version) {
        return false;
      }
      request.addedCount =
          request.addedHashes.longStream().filter(hash -> !getHashes().contains(hash)).count()
              - request.removedHashes.longStream().filter(getHashes()::contains).count();
      if (request.addedCount > 0 && reservedCount + request.addedCount > maxSampleCount) {
        return refuseUnlessPending(request);
      }
    }
    waitingRequests.remove();
    request.version = Long.MAX_VALUE;
    if (request.addedCount > 0) {
      admittedRequests.add(request);
    }
    request.callback.handleSuccess(request);
    return true;
  }

  /** An admitted request may fail, or have the same keys, so its outcome decides. */
  private boolean refuseUnlessPending(Request request) {
    if (!admittedRequests.isEmpty()) {
      request.awaitsAdmitted = true;
      return false;
    }
    waitingRequests.remove();
    request.callback.handleFailure(
        new IngestRefusedException(
            IngestRefusedException.Reason.TABLE_FULL,
            String.format(
                Locale.ROOT,
                "the change would give table=%s more than %,d keys, so nothing of it was stored;"
                    + " %s",
                table.name(),
                table.getMaxKeyCount(),
                table.partitioned()
                    ? "delete keys, or split the job"
                    : "delete keys, or join the table only on the source's partition_key, which"
                        + " partitions it")));
    return true;
  }

  private void countRecord(Request request, byte[] record) {
    TableRecord.Rows rows = (TableRecord.Rows) TableRecord.decodeRecord(new ByteReader(record));
    visitSample(
        PlainBlocks.decodeBlock(TableShards.listStoredColumns(table), rows.block()),
        hash -> {
          request.addedHashes.add(hash);
          request.removedHashes.remove(hash);
        },
        hash -> {
          request.removedHashes.add(hash);
          request.addedHashes.remove(hash);
        });
  }

  private void visitSample(Block block, LongConsumer upsertHandler, LongConsumer deletionHandler) {
    for (int row = block.getFirstRow(PARTITION); row < block.getFirstRow(PARTITION + 1); row++) {
      Object key = Objects.requireNonNull(block.getValue(table.primaryKeyIndex(), row));
      // The hash function is not that of the partitions, so the sample is uniform in one.
      long hash = Hashing.komihash5_0().hashCharsToLong(key.toString());
      if (hash % hashModulus == 0) {
        (TableShards.isDeletion(table, block, row) ? deletionHandler : upsertHandler).accept(hash);
      }
    }
  }

  private LongSet getHashes() {
    return reader.getSink(PARTITION).hashes;
  }
}
