package dev.ridethrough.runtime.broker;

import dev.ridethrough.broker.ordered.BrokerMetadata;
import dev.ridethrough.broker.ordered.OrderedServer;
import dev.ridethrough.broker.store.StoreStatus;
import dev.ridethrough.runtime.node.MetricFactory;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;

/** The health of one broker. */
record BrokerStatus(
    String id, OrderedServer.ServerStatus raft, StoreStatus store, BrokerMetadata metadata) {
  private static final MetricFactory METRICS = new MetricFactory("ridethrough_broker_");

  /** A ready broker holds all its copies, so that another one may be stopped. */
  boolean isReady() {
    return metadata.findBroker(id).isPresent()
        && raft.isReady()
        && raft.missingBlobCount() == 0
        && store.isCaughtUp();
  }

  MetricSnapshots createMetrics() {
    return MetricSnapshots.of(
        METRICS.createGauge("raft_voter", "1 if this broker votes", raft.isVoter() ? 1 : 0),
        METRICS.createGauge("raft_leader", "1 if this broker leads", raft.isLeader() ? 1 : 0),
        METRICS.createGauge("raft_term", "The latest election's number", raft.term()),
        METRICS.createGauge(
            "raft_commit_index", "The latest entry known to be committed", raft.commitIndex()),
        METRICS.createGauge("ready", "1 if this broker has caught up", isReady() ? 1 : 0),
        METRICS.createGauge(
            "fault_tolerance",
            "Racks that the log survives while all brokers are ready",
            metadata.faultTolerance().target()),
        METRICS.createGauge(
            "tolerated_rack_losses",
            "Further racks that the log can lose at present",
            raft.toleratedRackLossCount()),
        METRICS.createGauge("topics", "Topics of the cluster", metadata.topics().size()),
        METRICS.createGauge("input_bytes", "Input on this broker's disk", store.storedBytes()),
        METRICS.createGauge(
            "under_replicated_entries",
            "Entries of which this broker's copy is missing",
            store.missingEntryCount() + raft.missingBlobCount()),
        METRICS.createCounter(
            "repaired_entries",
            "Entries copied from other brokers",
            store.repairedEntryCount() + raft.repairedBlobCount()),
        METRICS.createCounter(
            "corrupt_input_entries",
            "Input entries found corrupt on this broker's disk",
            store.corruptEntryCount()));
  }
}
