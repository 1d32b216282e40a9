package dev.ridethrough.worker.table;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.plan.DerivedColumns;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.core.time.TimeRanges;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's tables on one worker: the rows of the partitions that it runs or is the standby of, and
 * the copied tables. A block may be joined once its partition has the table version of a notice or
 * manifest that lists it; later versions start after its rows. See journal/tables.md.
 */
public final class WorkerTables implements CopiedTables {
  private final NodeEnvironment environment;
  private final JobState job;
  private final TableShards shards;
  private final SortedMap<Integer, HostedShard> hostedShards = new TreeMap<>();
  private @Nullable BlockJoiner joiner;
  private int joinerPlanVersion;
  private long removedBeforeMillis;
  private int removalPlanVersion;

  public WorkerTables(NodeEnvironment environment, JobState job) {
    this.environment = environment;
    this.job = job;
    shards = TableShards.fromPlan(job.getPlan());
  }

  public boolean hasTables() {
    return !job.getPlan().tables().isEmpty();
  }

  /** Holds the rows of exactly {@code jobPartitions}, and the copied tables. */
  public void setPartitions(Set<Integer> jobPartitions) {
    Set<Integer> partitions =
        jobPartitions.stream().map(this::findTablePartition).collect(Collectors.toSet());
    for (int shard = 0; hasTables() && shard < shards.getShardCount(); shard++) {
      boolean isCopied = shard == shards.getCopiedShard();
      Set<Integer> selected =
          shards
              .streamPartitions(shard)
              .filter(partition -> isCopied || partitions.contains(partition))
              .boxed()
              .collect(Collectors.toSet());
      if (!selected.isEmpty() || hostedShards.containsKey(shard)) {
        hostedShards
            .computeIfAbsent(
                shard, index -> new HostedShard(environment, job, index, this::isTableNeeded))
            .setPartitions(selected);
      }
    }
  }

  /** Returns the table version with which the rows of {@code partition} can be joined. */
  public long getVersion(int partition) {
    HostedShard shard = findShard(partition);
    return shard == null
        ? 0
        : Math.min(shard.getVersion(findTablePartition(partition)), getCopiedVersion());
  }

  @Override
  public long getCompleteUntilMillis() {
    HostedShard shard = hostedShards.get(shards.getCopiedShard());
    return shard == null ? 0 : shard.getCompleteUntilMillis(TableShards.COPIED_PARTITION);
  }

  @Override
  public TableReader openReader() {
    return new CopiedTableReader(
        job.getPlan(), getCopiedShard().getTables(TableShards.COPIED_PARTITION).copyTables());
  }

  @Override
  public long getMaxTextBytes(Lookup lookup) {
    VersionedTable table =
        getCopiedShard()
            .getTables(TableShards.COPIED_PARTITION)
            .copyTables()
            .get(lookup.tableIndex());
    return table == null ? 0 : table.getMaxTextBytes(lookup.columnIndex());
  }

  private long getCopiedVersion() {
    HostedShard shard = hostedShards.get(shards.getCopiedShard());
    return shard == null ? 0 : shard.getVersion(TableShards.COPIED_PARTITION);
  }

  /** Returns whether the first read of the tables of {@code partition} has reached their end. */
  public boolean isLoaded(int partition) {
    return !hasTables()
        || (findShard(partition) instanceof HostedShard shard
            && shard.isLoaded(findTablePartition(partition))
            && getCopiedShard().isLoaded(TableShards.COPIED_PARTITION));
  }

  /** See {@link BlockJoiner#joinRows}. */
  public void joinRows(Block block, int partition, Consumer<Block> output) {
    JobPlan plan = job.getPlan();
    if (plan.tables().isEmpty()) {
      output.accept(block);
      return;
    }
    if (joiner == null || joinerPlanVersion != plan.getVersion()) {
      joiner = new BlockJoiner(plan, this::findTable);
      joinerPlanVersion = plan.getVersion();
    }
    joiner.joinRows(block, partition, output);
  }

  /** Reads and compacts for a few milliseconds, and returns 0 if there was no work. */
  public int runStep() {
    if (hostedShards.isEmpty()) {
      return 0;
    }
    return StepDeadline.startStep(environment.clock())
        .repeatAction(
            () -> {
              boolean hasWorked = false;
              for (HostedShard shard : hostedShards.values()) {
                hasWorked |= shard.runStep();
              }
              return hasWorked;
            });
  }

  /** Frees what no window needs. {@code hasRoom} tells whether that many bytes may be allocated. */
  public void compactIfDue(LongPredicate hasRoom) {
    long floorMillis = job.findNonFinalStartMillis();
    // A first read applies the whole history of a shard, most of which is before the floor.
    if (floorMillis > removedBeforeMillis
        || hostedShards.values().stream().anyMatch(HostedShard::isLoading)
        || removalPlanVersion != job.getPlan().getVersion()) {
      removedBeforeMillis = floorMillis;
      removalPlanVersion = job.getPlan().getVersion();
      streamPartitions().forEach(tables -> tables.removeDeadRows(floorMillis));
    }
    hostedShards
        .values()
        .forEach(
            shard ->
                shard.compactIfDue(
                    partition ->
                        environment
                            .identity()
                            .equals(
                                job.getAssignment(
                                        job.getPlan()
                                            .layout()
                                            .mapPartition(shards.layout(), partition))
                                    .primary()),
                    hasRoom));
  }

  /** Returns the statistics of the retained bytes of the partitions and the copied tables. */
  public LongSummaryStatistics measurePartitions() {
    return streamPartitions().mapToLong(TablePartition::getRetainedBytes).summaryStatistics();
  }

  public long getBufferBytes() {
    return hostedShards.values().stream().mapToLong(HostedShard::getBufferBytes).sum();
  }

  public void close() {
    hostedShards.values().forEach(shard -> shard.setPartitions(Set.of()));
    hostedShards.clear();
  }

  /** A removed table is needed until the last windows of the queries that join it are final. */
  private boolean isTableNeeded(int tableIndex) {
    JobPlan plan = job.getPlan();
    if (!plan.tables().get(tableIndex).removed()) {
      return true;
    }
    TimeRanges nonFinalTimes = TimeRanges.of(job.findNonFinalStartMillis(), Long.MAX_VALUE);
    return IntStream.range(0, plan.queries().size())
        .filter(index -> plan.findComputedTimes(index).containsAny(nonFinalTimes))
        .mapToObj(plan.queries()::get)
        .flatMap(query -> DerivedColumns.streamLookups(plan, query))
        .anyMatch(lookup -> lookup.tableIndex() == tableIndex);
  }

  private VersionedTable findTable(int tableIndex, int partition) {
    TablePartition tables =
        job.getPlan().tables().get(tableIndex).partitioned()
            ? Objects.requireNonNull(findShard(partition)).getTables(findTablePartition(partition))
            : getCopiedShard().getTables(TableShards.COPIED_PARTITION);
    return tables.openTable(tableIndex);
  }

  private Stream<TablePartition> streamPartitions() {
    return hostedShards.values().stream().flatMap(HostedShard::streamPartitions);
  }

  private @Nullable HostedShard findShard(int partition) {
    return hostedShards.get(shards.layout().getLogPartition(findTablePartition(partition)));
  }

  private int findTablePartition(int partition) {
    return shards.layout().mapPartition(job.getPlan().layout(), partition);
  }

  private HostedShard getCopiedShard() {
    return Objects.requireNonNull(hostedShards.get(shards.getCopiedShard()));
  }
}
