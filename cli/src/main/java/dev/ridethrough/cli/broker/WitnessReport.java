package dev.ridethrough.cli.broker;

import dev.ridethrough.core.codec.JsonCodec;

/**
 * The message that each broker sends to the others at a fixed interval.
 *
 * @param verified whether the sender has established that its own disk is usable
 * @param history what the sender has stored durably
 */
record WitnessReport(String clusterId, int nodeId, boolean verified, DiskHistory history) {
  byte[] encodeReport() {
    return JsonCodec.encodeValue(DiskHistory.FORMAT_VERSION, this);
  }

  static WitnessReport decodeReport(byte[] bytes) {
    return JsonCodec.decodeValue(DiskHistory.FORMAT_VERSION, bytes, WitnessReport.class);
  }
}
