package dev.ridethrough.core.block;

/** One record for {@code logPartition}, whose log timestamp is {@code paneStartMillis}. */
public record EncodedBlock(int logPartition, long paneStartMillis, byte[] bytes, int rowCount) {}
