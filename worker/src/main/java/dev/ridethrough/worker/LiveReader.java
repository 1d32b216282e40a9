package dev.ridethrough.worker;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.worker.backup.InputTotals;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Feeds one job's live assemblers. Partitions that start together share a new cursor, so that their
 * catching up delays no other partition, and then join the cursor that is already at the log's end.
 */
final class LiveReader {

  private final NodeEnvironment environment;
  private final JobState job;

  private final InputRecordCodec codec;
  private final WorkerTables tables;
  private final ReadCounters counters = new ReadCounters();
  private final List<LogScan> scans = new ArrayList<>();
  private final Set<PaneAssembler> pausedAssemblers = new HashSet<>();
  private int firstScanIndex;

  LiveReader(
      NodeEnvironment environment, JobState job, InputRecordCodec codec, WorkerTables tables) {
    this.tables = tables;
    this.environment = environment;
    this.codec = codec;
    this.job = job;
  }

  ReadCounters getCounters() {
    return counters;
  }

  InputTotals getTotals() {
    return counters.getTotals(
        scans.stream()
            .filter(LogScan::isCurrent)
            .mapToInt(scan -> scan.listAssemblers().size())
            .sum());
  }

  long getPendingBytes() {
    return scans.stream().mapToLong(LogScan::getPendingBytes).sum();
  }

  void startPartitions(Collection<PartitionState> partitions) {
    Map<Integer, List<PaneAssembler>> assemblersByLogPartition = new TreeMap<>();
    for (PartitionState partition : partitions) {
      assemblersByLogPartition
          .computeIfAbsent(partition.getLiveLogPartition(), _ -> new ArrayList<>())
          .add(partition.getLiveAssembler());
    }
    assemblersByLogPartition.forEach(
        (index, assemblers) ->
            scans.add(
                new LogScan(
                    environment,
                    job,
                    codec,
                    tables,
                    index,
                    Log.ReadClass.LIVE,
                    counters,
                    assemblers)));
  }

  /** Makes the scan of {@code partition} only prefetch, or lets it continue. */
  void setPaused(PartitionState partition, boolean isPaused) {
    if (isPaused) {
      pausedAssemblers.add(partition.getLiveAssembler());
    } else {
      pausedAssemblers.remove(partition.getLiveAssembler());
    }
  }

  void stopPartition(PartitionState partition) {
    setPaused(partition, false);
    for (Iterator<LogScan> iterator = scans.iterator(); iterator.hasNext(); ) {
      LogScan scan = iterator.next();
      if (scan.listAssemblers().remove(partition.getLiveAssembler())
          && scan.listAssemblers().isEmpty()) {
        scan.close();
        iterator.remove();
      }
    }
  }

  void closeScans() {
    scans.forEach(LogScan::close);
    scans.clear();
  }

  boolean hasCaughtUp(PartitionState partition) {
    return scans.stream()
        .anyMatch(
            scan ->
                scan.hasCaughtUp() && scan.listAssemblers().contains(partition.getLiveAssembler()));
  }

  boolean hasLogAnswered() {
    return scans.isEmpty() || scans.stream().anyMatch(LogScan::hasLogAnswered);
  }

  boolean isCatchingUp() {
    return !scans.stream().allMatch(LogScan::hasCaughtUp);
  }

  /** Returns the assemblers whose scans have asked for records in vain since the previous call. */
  List<PaneAssembler> takeIdleAssemblers() {
    List<PaneAssembler> assemblers = new ArrayList<>();
    for (LogScan scan : scans) {
      if (scan.takeIdleFlag()) {
        assemblers.addAll(scan.listAssemblers());
      }
    }
    return assemblers;
  }

  boolean isSealing() {
    return scans.stream().anyMatch(LogScan::isSealing);
  }

  /** Reads the scans that have not sealed up to {@code pauseTimeMillis}, for a few milliseconds. */
  int readRecords(long pauseTimeMillis) {
    long deadlineNanos = StepDeadline.startStep(environment.clock()).deadlineNanos();
    int workCount = 0;
    for (int count = scans.size();
        count > 0 && environment.clock().getNanos() - deadlineNanos < 0;
        count--) {
      firstScanIndex = (firstScanIndex + 1) % scans.size();
      LogScan scan = scans.get(firstScanIndex);
      if (isPaused(scan)) {
        continue;
      }
      // A scan never pauses within a seal, because replay waits until no scan is sealing.
      workCount +=
          scan.readRecords(
              deadlineNanos,
              () ->
                  pauseTimeMillis == Long.MAX_VALUE
                      || scan.isSealing()
                      || scan.getSealedTimeMillis() < pauseTimeMillis);
    }
    for (int newer = scans.size() - 1; newer > 0 && pausedAssemblers.isEmpty(); newer--) {
      for (int older = 0; older < newer; older++) {
        if (scans.get(older).absorbScan(scans.get(newer))) {
          scans.remove(newer);
          break;
        }
      }
    }
    return workCount;
  }

  private boolean isPaused(LogScan scan) {
    return !Collections.disjoint(pausedAssemblers, scan.listAssemblers());
  }
}
