package dev.ridethrough.runtime.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * A gateway's confirmed time in a record of a results topic. It replaces an append time that is far
 * behind, by which results would seem old and expire early.
 */
final class ConfirmedTimeHeader {
  private static final String KEY = "confirmed_time";
  private static final long TOLERANCE_MILLIS = 60_000;

  private ConfirmedTimeHeader() {}

  static Header createHeader(long epochMillis) {
    return new RecordHeader(KEY, ByteBuffer.allocate(Long.BYTES).putLong(epochMillis).array());
  }

  static long selectTimestamp(long timestampMillis, Header[] headers) {
    for (Header header : headers) {
      if (header.key().equals(KEY)) {
        long confirmedMillis = ByteBuffer.wrap(header.value()).getLong();
        return confirmedMillis - timestampMillis > TOLERANCE_MILLIS
            ? confirmedMillis
            : timestampMillis;
      }
    }
    return timestampMillis;
  }
}
