package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.RecordCodec;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * What a broker attaches to its Raft reports.
 *
 * @param bootMillis see {@link ClockReading}
 * @param completeIndex the last commit index at which it held every referenced blob
 * @param syncedChunks the unreleased chunks whose files it has synced
 * @param liveAddresses the brokers from which it receives reports
 */
record BrokerReport(
    String brokerId,
    String rack,
    long epochMillis,
    long bootMillis,
    long usableBytes,
    long completeIndex,
    Redundancy redundancy,
    List<BlobId> syncedChunks,
    List<String> liveAddresses,
    ProcessState process) {
  /**
   * The state of a broker's process.
   *
   * @param id is random
   * @param hasNewDisk whether it started on an empty disk, and no leader has accepted it since
   * @param journalFailureMillis for how long its journal has not been healthy
   * @param isReady see {@link OrderedServer.ServerStatus}
   * @param requestedFaultTolerance see {@link OrderedServer.Config}
   * @param acceptedIds from the leader: the registered processes to which no vote is due to move
   * @param agreedEpochMillis the time of its {@link MedianClock}, if two clocks have confirmed it
   * @param restoredEpochMillis that time according to the record of an earlier process
   * @param overdueRequest see {@link RequestRouter#findOverdueRequest}
   * @param completeMembersIndex from the leader: its configuration if all voters hold every blob,
   *     or -1
   */
  record ProcessState(
      long id,
      boolean hasNewDisk,
      boolean isJournalHealthy,
      long journalFailureMillis,
      boolean isReady,
      StoreSummary store,
      int requestedFaultTolerance,
      List<Long> acceptedIds,
      List<Silence> silences,
      Optional<Long> agreedEpochMillis,
      Optional<Long> restoredEpochMillis,
      Optional<Request.Id> overdueRequest,
      long completeMembersIndex) {}

  /** How long no broker has heard from {@code address}. */
  record Silence(String address, long durationMillis) {}

  static final RecordCodec<BrokerReport> CODEC = new RecordCodec<>(BrokerReport.class);

  static List<LiveBroker> listLiveBrokers(Collection<BrokerReport> reports) {
    return reports.stream()
        .map(
            report ->
                new LiveBroker(
                    report.brokerId,
                    report.process.store.integrity(),
                    report.process.store.isLoaded()))
        .toList();
  }
}
