package dev.ridethrough.cli.broker;

import dev.ridethrough.core.codec.JsonCodec;
import org.jspecify.annotations.Nullable;

/**
 * The message that each broker sends to the others at a fixed interval.
 *
 * @param quorumLeaderId the active controller that the sender knows, if its Kafka server runs
 * @param history what the sender has stored durably
 */
record WitnessReport(
    String clusterId, int nodeId, @Nullable Integer quorumLeaderId, DiskHistory history) {
  byte[] encodeReport() {
    return JsonCodec.encodeValue(DiskHistory.FORMAT_VERSION, this);
  }

  static WitnessReport decodeReport(byte[] bytes) {
    return JsonCodec.decodeValue(DiskHistory.FORMAT_VERSION, bytes, WitnessReport.class);
  }
}
