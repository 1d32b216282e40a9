package dev.ridethrough.migration;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Reconstructs a partition's log from its replicas, without a Kafka controller.
 *
 * <p>The leader of the latest epoch held every acknowledged record, so its epochs tell which leader
 * wrote each offset. The log consists of the batches, on any replica, that agree with them. That
 * may include a tail that was never acknowledged, as after any leader election.
 *
 * @param pieces in the order of their offsets, with a gap where no replica has an intact copy
 */
record CopyPlan(LogPartition partition, long startOffset, List<Piece> pieces) {
  /** The records of {@code extent} from {@code startOffset} up to {@code endOffset}. */
  record Piece(String brokerAddress, Extent extent, long startOffset, long endOffset) {}

  /** The plan depends only on the replicas' content, so an interrupted copy can be repeated. */
  static CopyPlan planCopy(List<Replica> replicas) {
    NavigableMap<Long, Integer> epochs = chooseEpochs(replicas);
    List<Piece> candidates = new ArrayList<>();
    for (Replica replica : replicas) {
      for (Extent extent : replica.extents()) {
        findMatchingPiece(replica.brokerAddress(), extent, epochs).ifPresent(candidates::add);
      }
    }
    candidates.sort(Comparator.comparingLong(Piece::startOffset));
    long trimmedOffset =
        replicas.stream().mapToLong(Replica::firstSegmentOffset).max().orElseThrow();

    List<Piece> pieces = new ArrayList<>();
    long endOffset = 0;
    int index = 0;
    while (index < candidates.size()) {
      Piece longest = candidates.get(index);
      long startOffset = Math.max(endOffset, longest.startOffset());
      for (;
          index < candidates.size() && candidates.get(index).startOffset() <= startOffset;
          index++) {
        if (candidates.get(index).endOffset() > longest.endOffset()) {
          longest = candidates.get(index);
        }
      }
      if (startOffset > endOffset && startOffset <= trimmedOffset) {
        pieces.clear();
      }
      if (longest.endOffset() > startOffset) {
        endOffset = longest.endOffset();
        pieces.add(new Piece(longest.brokerAddress(), longest.extent(), startOffset, endOffset));
      }
    }
    long retainedOffset = Math.max(trimmedOffset, epochs.isEmpty() ? 0 : epochs.firstKey());
    return new CopyPlan(
        replicas.getFirst().partition(),
        pieces.isEmpty()
            ? retainedOffset
            : Math.min(retainedOffset, pieces.getFirst().startOffset()),
        pieces);
  }

  /**
   * Returns the first retained offset that precedes an intact record and is intact on no replica.
   */
  OptionalLong findLostOffset() {
    long expectedOffset = startOffset;
    for (Piece piece : pieces) {
      if (piece.startOffset() > expectedOffset) {
        return OptionalLong.of(expectedOffset);
      }
      expectedOffset = piece.endOffset();
    }
    return OptionalLong.empty();
  }

  private static NavigableMap<Long, Integer> chooseEpochs(List<Replica> replicas) {
    Optional<Replica> latest = findLatest(replicas, _ -> true);
    if (latest.isEmpty() && replicas.stream().anyMatch(replica -> !replica.extents().isEmpty())) {
      throw new ConfigurationException(
          "no replica of %s has an intact leader-epoch-checkpoint; restore one from a backup"
              .formatted(KafkaDirectory.formatName(replicas.getFirst().partition())));
    }
    return latest.map(Replica::leaderEpochs).orElseGet(TreeMap::new);
  }

  /**
   * A checkpoint has no checksum, so only other batches may displace batches. A replica that merely
   * extends the latest leader's log is therefore preferred to it.
   */
  private static Optional<Replica> findLatest(List<Replica> replicas, Predicate<Replica> filter) {
    return replicas.stream()
        .filter(Replica::hasValidEpochs)
        .filter(filter)
        .max(
            Comparator.comparingInt(Replica::getLatestEpoch)
                .thenComparingLong(replica -> -replica.leaderEpochs().firstKey()))
        .map(
            latest ->
                findLatest(replicas, replica -> replica.extendsReplica(latest)).orElse(latest));
  }

  private static Optional<Piece> findMatchingPiece(
      String brokerAddress, Extent extent, NavigableMap<Long, Integer> epochs) {
    return epochs.entrySet().stream()
        .filter(epoch -> epoch.getValue() == extent.leaderEpoch())
        .map(
            epoch ->
                new Piece(
                    brokerAddress,
                    extent,
                    Math.max(extent.startOffset(), epoch.getKey()),
                    Math.min(
                        extent.endOffset(),
                        Objects.requireNonNullElse(
                            epochs.higherKey(epoch.getKey()), Long.MAX_VALUE))))
        .filter(piece -> piece.startOffset() < piece.endOffset())
        .findFirst();
  }
}
