package dev.ridethrough.simulation.fault;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulator.RecordDefect;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.StoredPartition;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;

/**
 * Gives permanent defects to the input and checkpoints of one replica. Each record keeps an intact
 * copy, but after several such faults no single replica may be intact.
 */
final class ReplicaDamage {
  private final SimulatedBroker broker;
  private final RandomGenerator random;
  private final int replicaIndex;
  private final double defectProbability;
  private final List<RecordDefect> defects;

  ReplicaDamage(SimulatedBroker broker, RandomGenerator random) {
    this.broker = broker;
    this.random = random;
    replicaIndex =
        random.nextBoolean()
            ? StoredPartition.LEADER_INDEX
            : random.nextInt(StoredPartition.REPLICA_COUNT);
    defectProbability = Draws.drawElement(random, 0.01, 0.1, 1.0);
    List<RecordDefect> allDefects = List.of(RecordDefect.values());
    defects = random.nextBoolean() ? allDefects : List.of(Draws.drawFromList(random, allDefects));
  }

  /** Damages the retained records, and those that are appended until the result is run. */
  Runnable startDamage() {
    for (LogPartition partition : broker.listPartitions()) {
      OffsetRange range = getPartition(partition).getOffsetRange();
      for (long offset = range.startOffset(); offset < range.endOffset(); offset++) {
        damageRecord(partition, offset);
      }
    }
    return broker.addAppendListener(
        (partition, record) -> damageRecord(partition, record.offset()));
  }

  private void damageRecord(LogPartition partition, long offset) {
    StoredPartition stored = getPartition(partition);
    if (Topics.isBlockTopic(partition.topic())
        && random.nextDouble() < defectProbability
        && stored.countIntactCopies(offset) > 1) {
      stored.setDefect(replicaIndex, offset, Draws.drawFromList(random, defects));
    }
  }

  private StoredPartition getPartition(LogPartition partition) {
    return Objects.requireNonNull(broker.findPartition(partition));
  }
}
