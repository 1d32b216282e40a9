package dev.ridethrough.runtime.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.gateway.entry.TableFailure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One message of a table's Kafka topic. {@link TableMessages} fills in what it means. */
final class TableMessage {
  private static final int MAX_CAUSE_LENGTH = 300;

  final int partitionIndex;
  final long offset;
  final long timestamp;
  final byte @Nullable [] key;

  /** The key's schema ID, if that is in a header. */
  final byte @Nullable [] keyFrame;

  /** The index among the parsed values; -1 for a tombstone. */
  final int valueRow;

  boolean isDeletion;

  /** In its stored form. Null for a failure, and for a tombstone that precedes every upsert. */
  @Nullable Object primaryKey;

  /** As {@link TableFailure#version}. */
  long version = TableFailure.NO_VERSION;

  TableKeyEncodings.Encoding keyEncoding = TableKeyEncodings.Encoding.ABSENT;
  @Nullable TableFailure failure;

  private byte @Nullable [] primaryKeyText;

  TableMessage(
      int partitionIndex,
      long offset,
      long timestamp,
      byte @Nullable [] key,
      byte @Nullable [] keyFrame,
      int valueRow) {
    this.partitionIndex = partitionIndex;
    this.offset = offset;
    this.timestamp = timestamp;
    this.key = key;
    this.keyFrame = keyFrame;
    this.valueRow = valueRow;
  }

  long hashMessageKey() {
    return hashKey(partitionIndex, offset, key);
  }

  /** Identifies a message's key; without one, only the message itself. */
  static long hashKey(int partitionIndex, long offset, byte @Nullable [] key) {
    return key == null
        ? Hashing.xxh3_64().hashLongIntToLong(offset, partitionIndex)
        : Hashing.xxh3_64().hashBytesToLong(key);
  }

  /** Requires a primary key, which is the same in each attempt at resolving the message. */
  byte[] formatPrimaryKey() {
    if (primaryKeyText == null) {
      primaryKeyText = Objects.requireNonNull(primaryKey).toString().getBytes(UTF_8);
    }
    return primaryKeyText;
  }

  /** Requires a primary key. */
  long hashPrimaryKey() {
    return primaryKey instanceof Long number
        ? number
        : Hashing.komihash5_0().hashCharsToLong(Objects.requireNonNull(primaryKey).toString());
  }

  /** A message replaces it that has its version, and its primary key or else its message key. */
  TableFailure createFailure(TableFailure.Kind kind, String cause) {
    long keyHash = primaryKey == null ? hashMessageKey() : hashPrimaryKey();
    return new TableFailure(
        keyHash,
        version,
        kind,
        partitionIndex,
        offset,
        cause.length() > MAX_CAUSE_LENGTH ? cause.substring(0, MAX_CAUSE_LENGTH) : cause);
  }
}
