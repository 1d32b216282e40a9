package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.Members;
import java.util.List;
import java.util.Optional;

/** What clients and brokers exchange about ordered topics. Any message may be lost or repeated. */
@SuppressWarnings("ArrayRecordComponent")
sealed interface Message
    permits Message.Response,
        Message.Submit,
        Message.Forward,
        Message.StatusRequest,
        Message.StorePayload,
        Message.BlobRequest,
        Message.BlobCopy,
        Message.Fetch,
        Message.HistoryQuery {
  /** A message from a broker to a client. */
  sealed interface Response extends Message
      permits Reply, Status, PayloadSynced, Records, LostHistory, HistoryAnswer {}

  /**
   * Asks a voter to have the request committed, and to reply when it applies the request.
   *
   * @param firstEpoch no copy of the request was applied in an earlier epoch
   * @param voterCount the voters that the client knew, of which a majority has synced its payload
   */
  record Submit(Request request, long firstEpoch, int voterCount) implements Message {}

  /** A request that a follower passes to the leader. */
  record Forward(Submit submit) implements Message {}

  /** Has a {@code status} after a {@link Command.MetadataCommand} other than a trim. */
  record Reply(Request.Id id, Outcome outcome, boolean isFromLeader, Optional<Status> status)
      implements Response {}

  record StatusRequest(
      long metadataVersion, Optional<String> rack, long epochMillis, long bootMillis)
      implements Message {}

  /**
   * One broker's view of the cluster.
   *
   * @param unconfirmedBrokers those on the sender's disk, if it cannot confirm the metadata
   * @param metadata is present if the client's may be older
   */
  record Status(
      Members members,
      Optional<String> leaderAddress,
      long epoch,
      long usableBytes,
      List<LiveBroker> liveBrokers,
      int toleratedRackLossCount,
      List<BrokerMetadata.Broker> unconfirmedBrokers,
      Optional<BrokerMetadata> metadata)
      implements Response {}

  record StorePayload(BlobId id, byte[] content) implements Message {}

  record PayloadSynced(BlobId id) implements Response {}

  record BlobRequest(BlobId id) implements Message {}

  /** The {@code content} is empty if the sender lacks the blob. */
  record BlobCopy(BlobId id, byte[] content) implements Message {}

  /** Is answered once the topic has a record at or after {@code offset}. */
  record Fetch(long cursorId, String topic, long offset, int maxBytes) implements Message {}

  /**
   * Consecutive records with inline values. None means that the first exceeds the fetch's limit.
   *
   * @param endOffset that of the topic at the sender
   * @param readerCount how many cursors were waiting for the topic
   */
  record Records(
      long cursorId,
      long fetchOffset,
      long firstOffset,
      long endOffset,
      int readerCount,
      List<StoredRecord> records)
      implements Response {}

  record HistoryQuery(HistoryPosition position) implements Message {}

  record HistoryAnswer(HistoryPosition position, boolean isCommitted) implements Response {}

  /** States that the cluster no longer has a commit that the client has seen. */
  record LostHistory(HistoryPosition position) implements Response {}
}
