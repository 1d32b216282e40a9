package dev.ridethrough.core.gateway.ingest;

/** What the reader of a Kafka source needs from the ledger, with the ledger's clock. */
public record SourceProgress(
    SourceCheckpoint checkpoint, boolean isLive, boolean isLogNearLimit, long clockMillis) {}
