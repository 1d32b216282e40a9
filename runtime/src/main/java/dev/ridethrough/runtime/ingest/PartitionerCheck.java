package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.entry.TableKeyLayout;
import dev.ridethrough.runtime.ingest.TableKeyEncodings.Encoding;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;

/**
 * Proves without an index that no primary key of a table's topic is in two partitions. That holds
 * while every key has the same form, and one hash function has chosen every partition.
 */
final class PartitionerCheck {
  /** That of Kafka's Java client. The ledger stores these bits. */
  private static final int MURMUR2_BIT = 1;

  /** That of librdkafka. */
  private static final int CRC32_BIT = 2;

  private static final int SCHEMA_ID_BYTES = 1 + Integer.BYTES;
  private static final int SCHEMA_GUID_BYTES = 1 + 2 * Long.BYTES;

  private final int partitionCount;
  private final CRC32 checksum = new CRC32();
  private int partitionerBits = MURMUR2_BIT | CRC32_BIT;
  private int shapeHash;

  /** Unless {@code stored} has this {@code partitionCount}, the earlier messages must follow. */
  PartitionerCheck(TableKeyLayout stored, int partitionCount) {
    this.partitionCount = partitionCount;
    if (stored.partitionCount() == partitionCount) {
      partitionerBits = stored.partitionerBits();
      shapeHash = stored.shapeHash();
    }
  }

  /** Takes a message with a primary key, and returns whether the proof still holds. */
  boolean addMessage(TableMessage message) {
    byte[] key = message.key;
    if (partitionCount == 1) {
      return true;
    }
    if (key == null || message.keyEncoding == Encoding.UNRELATED) {
      return false;
    }
    if ((partitionerBits & MURMUR2_BIT) != 0
        && Utils.toPositive(Utils.murmur2(key)) % partitionCount != message.partitionIndex) {
      partitionerBits &= ~MURMUR2_BIT;
    }
    if ((partitionerBits & CRC32_BIT) != 0) {
      checksum.reset();
      checksum.update(key);
      partitionerBits &=
          checksum.getValue() % partitionCount == message.partitionIndex ? ~0 : ~CRC32_BIT;
    }
    int messageShapeHash = hashShape(message, key) | 1 << 30;
    shapeHash = shapeHash == 0 ? messageShapeHash : shapeHash;
    return partitionerBits != 0 && shapeHash == messageShapeHash;
  }

  TableKeyLayout createLayout(int encodingBits, boolean needsIndex) {
    return new TableKeyLayout(encodingBits, partitionCount, partitionerBits, shapeHash, needsIndex);
  }

  /** Two keys with equal primary keys and equal shapes have equal bytes. */
  private static int hashShape(TableMessage message, byte[] key) {
    if (message.keyFrame != null) {
      return Arrays.hashCode(message.keyFrame);
    }
    if (message.keyEncoding == Encoding.REGISTRY) {
      return ~Arrays.hashCode(
          Arrays.copyOf(key, key[0] == 0 ? SCHEMA_ID_BYTES : SCHEMA_GUID_BYTES));
    }
    if (message.keyEncoding == Encoding.BINARY) {
      return -key.length;
    }
    byte[] text = message.formatPrimaryKey();
    int start = key.length - text.length;
    while (start >= 0 && !Arrays.equals(key, start, start + text.length, text, 0, text.length)) {
      start--;
    }
    if (start < 0) {
      return key.length;
    }
    int hash = 0;
    for (int index = 0; index < key.length - text.length; index++) {
      hash = 31 * hash + key[index < start ? index : index + text.length];
    }
    return hash;
  }
}
