package dev.ridethrough.core.checkpoint;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The checkpoints of one operator in all partitions. Immutable.
 *
 * @param verifiedCount the number of checkpoints that have ever been verified
 * @param writtenBytes the sum of their {@link Checkpoint.Cost#writtenBytes}
 * @param inputBytes the sum of their {@link Checkpoint.Cost#inputBytes}
 * @param legacyTimeMillis the time of the latest one without {@link Checkpoint#storesAllLateRows},
 *     or 0
 */
public record OperatorCheckpoints(
    OperatorKey key,
    Map<Integer, CheckpointChain> chainsByPartition,
    long verifiedCount,
    long writtenBytes,
    long inputBytes,
    Long legacyTimeMillis) {

  /** A snapshot before format version 5 has no legacyTimeMillis, and only such checkpoints. */
  public OperatorCheckpoints {
    legacyTimeMillis =
        Objects.requireNonNullElseGet(
            legacyTimeMillis,
            () ->
                chainsByPartition.values().stream()
                    .flatMap(chain -> chain.streamCheckpointsAfter(0))
                    .mapToLong(Checkpoint::timeMillis)
                    .max()
                    .orElse(0));
  }

  public static OperatorCheckpoints createEmpty(OperatorKey key) {
    return new OperatorCheckpoints(key, Map.of(), 0, 0, 0, 0L);
  }

  public CheckpointChain getChain(int partition) {
    return chainsByPartition.getOrDefault(partition, CheckpointChain.EMPTY);
  }

  /** Returns the time before which none of {@code partitionCount} partitions needs input. */
  public long findReleasedMillis(int partitionCount) {
    return chainsByPartition.size() < partitionCount
        ? 0
        : chainsByPartition.values().stream()
            .mapToLong(CheckpointChain::findReleasedMillis)
            .min()
            .orElseThrow();
  }

  /** Returns the checkpoints that hold any pane from {@code startMillis} on. */
  public Stream<Checkpoint> streamCheckpointsAfter(long startMillis) {
    return chainsByPartition.values().stream()
        .flatMap(chain -> chain.streamCheckpointsAfter(startMillis));
  }

  public OperatorCheckpoints withCandidate(int partition, Checkpoint candidate) {
    return new OperatorCheckpoints(
        key,
        replaceChain(partition, getChain(partition).withCandidate(candidate)),
        verifiedCount,
        writtenBytes,
        inputBytes,
        Math.max(legacyTimeMillis, candidate.storesAllLateRows() ? 0 : candidate.timeMillis()));
  }

  /** See {@link CheckpointChain#waiting}. */
  public OperatorCheckpoints withWaiting(
      int partition, Checkpoint checkpoint, long neededStartMillis) {
    return withChain(partition, getChain(partition).withWaiting(checkpoint, neededStartMillis));
  }

  /** Makes the partition's candidate its latest checkpoint, if it has {@code index}. */
  public OperatorCheckpoints withVerifiedCandidate(int partition, StoredObject index) {
    CheckpointChain chain = getChain(partition);
    Checkpoint candidate = chain.candidate();
    if (candidate == null || !candidate.index().equals(index)) {
      return this;
    }

    long totalInputBytes = inputBytes + candidate.cost().inputBytes();
    return new OperatorCheckpoints(
        key,
        replaceChain(
            partition,
            new CheckpointChain(
                chain.latest(),
                candidate,
                null,
                chain.waiting(),
                chain.inputBytesAtLatest(),
                totalInputBytes)),
        verifiedCount + 1,
        writtenBytes + candidate.cost().writtenBytes(),
        totalInputBytes,
        legacyTimeMillis);
  }

  /** Gives the verified checkpoints of each partition to its {@code childCount} children. */
  public OperatorCheckpoints splitChains(int childCount) {
    Map<Integer, CheckpointChain> chains = new TreeMap<>();
    chainsByPartition.forEach(
        (partition, chain) -> {
          CheckpointChain inherited =
              new CheckpointChain(
                  chain.previous() == null ? null : divideCost(chain.previous(), childCount),
                  chain.latest() == null ? null : divideCost(chain.latest(), childCount),
                  null,
                  chain.waiting().stream().map(each -> divideCost(each, childCount)).toList(),
                  chain.inputBytesAtPrevious(),
                  chain.inputBytesAtLatest());
          IntStream.range(0, childCount)
              .forEach(child -> chains.put(partition * childCount + child, inherited));
        });
    return new OperatorCheckpoints(
        key, chains, verifiedCount, writtenBytes, inputBytes, legacyTimeMillis);
  }

  private static Checkpoint divideCost(Checkpoint checkpoint, int divisor) {
    Checkpoint.Cost cost = checkpoint.cost();
    return new Checkpoint(
        checkpoint.timeMillis(),
        checkpoint.lastLatePosition(),
        checkpoint.index(),
        checkpoint.minTimestampMillis(),
        checkpoint.writtenAtMillis(),
        new Checkpoint.Cost(
            cost.stateBytes() / divisor,
            cost.writtenBytes() / divisor,
            cost.rewrittenBytes() / divisor,
            cost.inputBytes() / divisor),
        checkpoint.storesAllLateRows());
  }

  private OperatorCheckpoints withChain(int partition, CheckpointChain chain) {
    return new OperatorCheckpoints(
        key,
        replaceChain(partition, chain),
        verifiedCount,
        writtenBytes,
        inputBytes,
        legacyTimeMillis);
  }

  private Map<Integer, CheckpointChain> replaceChain(int partition, CheckpointChain chain) {
    Map<Integer, CheckpointChain> chains = new TreeMap<>(chainsByPartition);
    chains.put(partition, chain);
    return chains;
  }
}
