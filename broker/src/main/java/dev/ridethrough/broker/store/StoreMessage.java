package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.StoreIntegrity;
import dev.ridethrough.core.log.InputPosition;
import java.util.List;

/** The protocol of the block store. Every message may be lost, repeated or reordered. */
sealed interface StoreMessage {
  /**
   * One frame of a client.
   *
   * @param otherCopyCount the number of other stores whose reply the client awaits too
   */
  record Append(long frameId, long metadataVersion, int otherCopyCount, List<Entry> entries)
      implements StoreMessage {}

  /** Tells that a frame is synced, or refused for now, and the store's {@link OffsetClock}. */
  record AppendReply(long frameId, boolean isSynced, long offset) implements StoreMessage {}

  /**
   * Opens or renews a subscription. A store answers with an {@link Offer}.
   *
   * @param epoch grows when the store must forget what it has pushed
   * @param maxTimeMillis the highest timestamp of the entries to read
   * @param receivedBytes the end of the latest push of this epoch
   * @param limitBytes the store pushes until it has sent this much in the epoch; 0 for offers only
   * @param lingers whether the store batches its pushes and offers
   */
  record Subscribe(
      long cursorId,
      int epoch,
      PartitionKey partition,
      InputPosition start,
      long maxTimeMillis,
      boolean isReplay,
      long receivedBytes,
      long limitBytes,
      boolean lingers,
      EntryIds receivedIds)
      implements StoreMessage {}

  /** Ends a subscription before its lease does. */
  record Unsubscribe(long cursorId) implements StoreMessage {}

  /**
   * All the entries that the store holds for a subscription, pushed or not.
   *
   * @param hasCaughtUp see {@link CatchUpMonitor#hasCaughtUp}
   */
  record Offer(long cursorId, int epoch, boolean hasCaughtUp, EntryIds ids)
      implements StoreMessage {}

  /** Entries for a subscription, after {@code startBytes} of earlier ones in this epoch. */
  record Push(long cursorId, int epoch, long startBytes, List<Entry> entries)
      implements StoreMessage {}

  /** The entries of a partition that the sending store holds. */
  record Inventory(
      String storeId,
      long metadataVersion,
      PartitionKey partition,
      EntryIds ids,
      StoreIntegrity integrity)
      implements StoreMessage {}

  /**
   * An inventory on its way through a third store.
   *
   * @param peerAddress the receiver's on the way to the relay, and the sender's once {@code
   *     isForwarded}
   * @param requestsRelay whether the sender needs the receiver's inventories on that way too
   */
  record RelayedInventory(
      String peerAddress, boolean isForwarded, boolean requestsRelay, Inventory inventory)
      implements StoreMessage {}

  /** The entries that a store lacks, unless they precede {@code trimTimeMillis}. */
  record Gap(PartitionKey partition, long trimTimeMillis, EntryIds ids) {}

  /** Asks a peer for copies. */
  record Fetch(long requestId, List<Gap> gaps) implements StoreMessage {}

  /** A part of the copies. All parts together finish the first {@code finishedGapCount} gaps. */
  record FetchReply(long requestId, boolean isLast, int finishedGapCount, List<Entry> entries)
      implements StoreMessage {}

  /** Asks for a {@link UsageReply}. */
  record UsageRequest(long requestId, long topicId, int partitionCount) implements StoreMessage {}

  /** The room for further appends, and the retained bytes of each partition of the topic. */
  record UsageReply(long requestId, long usableBytes, List<Long> partitionBytes)
      implements StoreMessage {}
}
