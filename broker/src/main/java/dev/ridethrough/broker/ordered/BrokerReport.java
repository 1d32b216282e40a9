package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.RecordCodec;
import java.util.List;

/**
 * What a broker attaches to its Raft reports.
 *
 * @param completeIndex the last commit index at which it held every referenced blob
 * @param syncedChunks the unreleased chunks whose files it has synced
 * @param liveAddresses the brokers from which it receives reports
 */
record BrokerReport(
    String brokerId,
    String rack,
    long epochMillis,
    long usableBytes,
    long completeIndex,
    List<BlobId> syncedChunks,
    List<String> liveAddresses) {
  static final RecordCodec<BrokerReport> CODEC = new RecordCodec<>(BrokerReport.class);
}
