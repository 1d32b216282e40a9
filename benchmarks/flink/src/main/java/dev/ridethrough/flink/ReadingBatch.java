package dev.ridethrough.flink;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * One binary Kafka message, little-endian: i64 base timestamp, then 12 bytes per reading in
 * timestamp order (u32 meter_id, u16 feeder_id, u8 district_id, u8 timestamp offset, u32
 * energy_wh).
 */
@SuppressWarnings("NullAway.Init") // Flink's POJO serializer requires an empty constructor.
public final class ReadingBatch {
  static final int HEADER_BYTES = 8;
  static final int READING_BYTES = 12;
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  public long kafkaOffset;
  public long baseTimestamp;
  public byte[] payload;

  int getReadingCount() {
    return (payload.length - HEADER_BYTES) / READING_BYTES;
  }

  long getMeterId(int index) {
    return Integer.toUnsignedLong(readInt(index, 0));
  }

  int getFeederId(int index) {
    return readInt(index, 4) & 0xFFFF;
  }

  int getDistrictId(int index) {
    return readInt(index, 4) >>> 16 & 0xFF;
  }

  long getTimestamp(int index) {
    return baseTimestamp + (readInt(index, 4) >>> 24);
  }

  long getEnergy(int index) {
    return Integer.toUnsignedLong(readInt(index, 8));
  }

  long getLastTimestamp() {
    return getTimestamp(getReadingCount() - 1);
  }

  private int readInt(int index, int fieldOffset) {
    return (int) INT.get(payload, HEADER_BYTES + index * READING_BYTES + fieldOffset);
  }
}
