package dev.ridethrough.core.block;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of the records of one job's input topic: a version, a tag, a checksum, and the
 * content. A block's content starts with its <em>label</em>: the series and the sequence. It ends
 * with the plan version of its {@link InputEpoch}, and has that epoch's columns.
 *
 * <p>A record's log timestamp is the last millisecond of the newest pane that it concerns.
 */
public final class InputRecordCodec {
  private static final int VERSION = 2;

  /** Of fragments, revision manifests that continue another, and positions with a step. */
  private static final int EXTENDED_VERSION = 3;

  /** Of blocks with a {@link TextPattern}. */
  private static final int PATTERN_VERSION = 4;

  private static final int BLOCK_TAG = 1;
  private static final int MANIFEST_TAG = 2;
  private static final int NOTICE_TAG = 3;
  private static final int REVISION_MANIFEST_TAG = 8;
  private static final int FRAGMENT_TAG = 9;
  private static final int CHECKSUM_INDEX = 2;
  private static final int PREFIX_BYTES = CHECKSUM_INDEX + Integer.BYTES;
  private static final int LABEL_BYTES = 4 * Long.BYTES;

  private final int eventTimeIndex;
  private final int minColumnCount;
  private List<Column> schema;
  private int planVersion;

  public InputRecordCodec(JobPlan plan) {
    schema = plan.listLogColumns();
    eventTimeIndex = plan.source().eventTimeIndex();
    minColumnCount =
        plan.getSubmittedColumnCount() + plan.history().epochs().getFirst().derivedColumnCount();
    planVersion = plan.getVersion();
  }

  InputRecordCodec(List<Column> schema, int eventTimeIndex) {
    this.schema = schema;
    this.eventTimeIndex = eventTimeIndex;
    minColumnCount = schema.size();
  }

  /** Continues with a later version of the plan, which also decodes all earlier records. */
  public void applyPlan(JobPlan plan) {
    schema = plan.listLogColumns();
    planVersion = plan.getVersion();
  }

  public int getPlanVersion() {
    return planVersion;
  }

  public static byte[] encodeManifest(Manifest manifest) {
    ByteWriter writer = writePrefix(new ByteWriter(), MANIFEST_TAG);
    writer.writeVarLong(manifest.startMillis()).writeVarLong(manifest.getEndMillis());
    manifest.blocks().writeTo(writer.writeVarLong(manifest.seal().closedAtMillis()));
    writer.writeVarLong(manifest.startOffset());
    if (manifest.planVersion() > 0 || manifest.tableVersion() > 0) {
      writer.writeVarLong(manifest.planVersion());
    }
    return finishRecord(writeTableVersion(writer, manifest.tableVersion()));
  }

  public static byte[] encodeRevisionManifest(RevisionManifest manifest) {
    ByteWriter writer = writePrefix(new ByteWriter(), REVISION_MANIFEST_TAG);
    manifest
        .blocks()
        .writeTo(manifest.position().writeTo(writer.writeVarLong(manifest.paneStartMillis())));
    writer.writeVarLong(manifest.startOffset());
    return manifest.fromPosition() == manifest.paneStartMillis()
            && manifest.position().step() == 0
            && manifest.tableVersion() == 0
        ? finishRecord(writer)
        : finishExtendedRecord(
            writeTableVersion(
                writer.writeVarLong(manifest.fromPosition()), manifest.tableVersion()));
  }

  /** Only a job with table changes has this last field. */
  private static ByteWriter writeTableVersion(ByteWriter writer, long tableVersion) {
    return tableVersion == 0 ? writer : writer.writeVarLong(tableVersion);
  }

  private static long readTrailingField(ByteReader reader) {
    return reader.getRemainingBytes() == 0 ? 0 : reader.readVarLong();
  }

  /** Returns an encoded record if it fits in a log record, and else its encoded fragments. */
  public static List<byte[]> splitRecord(byte[] record) {
    if (record.length <= Log.MAX_RECORD_BYTES) {
      return List.of(record);
    }
    int partBytes = Log.MAX_RECORD_BYTES / 2;
    int count = Math.ceilDiv(record.length, partBytes);
    List<byte[]> fragments = new ArrayList<>();
    for (int start = 0; start < record.length; start += partBytes) {
      ByteWriter writer =
          writePrefix(new ByteWriter(), FRAGMENT_TAG)
              .writeRawBytes(record, CHECKSUM_INDEX, Integer.BYTES);
      writer.writeVarLong(fragments.size()).writeVarLong(count);
      writer.writeBytes(
          Arrays.copyOfRange(record, start, Math.min(record.length, start + partBytes)));
      fragments.add(finishExtendedRecord(writer));
    }
    return fragments;
  }

  private static byte[] finishExtendedRecord(ByteWriter writer) {
    byte[] record = writer.toByteArray();
    record[0] = EXTENDED_VERSION;
    return addChecksum(record);
  }

  public static byte[] encodeNotice(CommitNotice notice) {
    ByteWriter writer = writePrefix(new ByteWriter(), NOTICE_TAG);
    notice.blocks().writeTo(writer);
    return finishRecord(writeTableVersion(writer, notice.tableVersion()));
  }

  /**
   * Returns whether the bytes are an intact manifest or notice. These follow from the ledger, so a
   * gateway replaces one that the log loses.
   */
  public static boolean isDerived(byte[] bytes, int startIndex, int byteCount) {
    return byteCount > PREFIX_BYTES
        && bytes[startIndex] >= VERSION
        && bytes[startIndex + 1] != BLOCK_TAG
        && wrapBytes(bytes).getInt(startIndex + CHECKSUM_INDEX)
            == computeChecksum(bytes, startIndex, byteCount);
  }

  /** Returns whether the record is a manifest of a close or of a revision. */
  public static boolean isManifest(byte[] record) {
    return isDerived(record, 0, record.length) && record[1] != NOTICE_TAG;
  }

  /** Labels a late block, whose sequence field has the step of its position in the upper half. */
  public static void labelBlock(byte[] block, Series series, long sequence, int lateStep) {
    if (lateStep > 0 && block[0] < EXTENDED_VERSION) {
      ByteBuffer buffer = wrapBytes(block);
      int versionChange = (EXTENDED_VERSION - VERSION) << Byte.SIZE;
      buffer.putInt(CHECKSUM_INDEX, buffer.getInt(CHECKSUM_INDEX) ^ versionChange);
      block[0] = EXTENDED_VERSION;
    }
    labelBlock(block, series, (long) lateStep << Integer.SIZE | sequence);
  }

  /** Overwrites the label of an encoded block, in constant time. */
  public static void labelBlock(byte[] block, Series series, long sequence) {
    ByteBuffer buffer = wrapBytes(block);
    int checksum = buffer.getInt(CHECKSUM_INDEX) ^ computeCrc(block, PREFIX_BYTES, LABEL_BYTES);
    buffer.position(PREFIX_BYTES).putLong(series.startMillis()).putLong(series.endMillis());
    buffer.putLong(series.writerId()).putLong(sequence);
    buffer.putInt(CHECKSUM_INDEX, checksum ^ computeCrc(block, PREFIX_BYTES, LABEL_BYTES));
  }

  /**
   * Returns the current form of a record of version 1: a block without a label, or for a seal, a
   * manifest without blocks. Returns null for a record of another version.
   */
  public static byte @Nullable [] convertVersion1(byte[] record) {
    ByteReader reader = new ByteReader(record);
    if (reader.readByte() != 1) {
      return null;
    }
    if (reader.readByte() != BLOCK_TAG) {
      return encodeManifest(
          new Manifest(0, new Seal(reader.readVarLong(), reader.readVarLong()), new BlockSet(), 0));
    }
    return finishRecord(
        startBlock(new ByteWriter())
            .writeRawBytes(record, reader.getPosition(), reader.getRemainingBytes()));
  }

  /** A returned block is a view of {@code bytes}, which must not be modified afterwards. */
  public InputRecord decodeRecord(byte[] bytes) {
    return decodeRecord(bytes, 0, bytes.length);
  }

  /**
   * As {@link #decodeRecord(byte[])}, for {@code byteCount} bytes from {@code startIndex}.
   *
   * @throws NewerPlanException if the record needs a later version of the plan
   */
  public InputRecord decodeRecord(byte[] bytes, int startIndex, int byteCount) {
    ByteReader reader = new ByteReader(bytes, startIndex, byteCount);
    if (reader.readVersion("input record", PATTERN_VERSION) < VERSION) {
      throw new FormatException("input record has version=1, which a gateway must convert first");
    }
    int tag = reader.readByte();
    int storedChecksum = wrapBytes(bytes).getInt(reader.skipBytes(Integer.BYTES));
    int checksum = computeChecksum(bytes, startIndex, byteCount);
    if (checksum != storedChecksum) {
      throw new FormatException(
          "input record has checksum=%08x, expected %08x".formatted(checksum, storedChecksum));
    }
    return switch (tag) {
      case BLOCK_TAG -> {
        checkPlanVersion(wrapBytes(bytes).getLong(startIndex + byteCount - Long.BYTES));
        yield new Block(reader, bytes, byteCount, schema, minColumnCount, eventTimeIndex);
      }
      case MANIFEST_TAG ->
          new Manifest(
              reader.readVarLong(),
              new Seal(reader.readVarLong(), reader.readVarLong()),
              BlockSet.readFrom(reader),
              reader.readVarLong(),
              checkPlanVersion(readTrailingField(reader)),
              readTrailingField(reader));
      case REVISION_MANIFEST_TAG -> readRevisionManifest(reader);
      case FRAGMENT_TAG ->
          new RecordFragment(
              reader.readInt(), reader.readVarInt(), reader.readVarInt(), reader.readBytes());
      case NOTICE_TAG -> new CommitNotice(BlockSet.readFrom(reader), readTrailingField(reader));
      default -> throw new FormatException("input record has unknown tag=" + tag);
    };
  }

  private static RevisionManifest readRevisionManifest(ByteReader reader) {
    long paneStartMillis = reader.readVarLong();
    LatePosition position = LatePosition.readFrom(reader);
    BlockSet blocks = BlockSet.readFrom(reader);
    long startOffset = reader.readVarLong();
    long fromPosition = reader.getRemainingBytes() == 0 ? paneStartMillis : reader.readVarLong();
    return new RevisionManifest(
        paneStartMillis, fromPosition, position, blocks, startOffset, readTrailingField(reader));
  }

  private int checkPlanVersion(long requiredVersion) {
    if (Long.compareUnsigned(requiredVersion, planVersion) > 0) {
      throw new NewerPlanException(requiredVersion, planVersion);
    }
    return (int) requiredVersion;
  }

  /** Clears {@code writer}, and positions it after an empty label. */
  static ByteWriter startBlock(ByteWriter writer) {
    writer.clearBytes();
    return writePrefix(writer, BLOCK_TAG).writeRawBytes(new byte[LABEL_BYTES], 0, LABEL_BYTES);
  }

  /** Raises the version of the block that {@code writer} has started. */
  static void markPatternBlock(ByteWriter writer) {
    writer.getBuffer()[0] = PATTERN_VERSION;
  }

  static byte[] finishRecord(ByteWriter writer) {
    return addChecksum(writer.toByteArray());
  }

  private static byte[] addChecksum(byte[] record) {
    wrapBytes(record).putInt(CHECKSUM_INDEX, computeChecksum(record, 0, record.length));
    return record;
  }

  private static ByteWriter writePrefix(ByteWriter writer, int tag) {
    return writer
        .writeByte(VERSION)
        .writeByte(tag)
        .writeRawBytes(new byte[Integer.BYTES], 0, Integer.BYTES);
  }

  /** The label's bytes have a CRC of their own, so that labelling does not read the rows. */
  private static int computeChecksum(byte[] bytes, int startIndex, int byteCount) {
    int labelIndex = startIndex + PREFIX_BYTES;
    int labelBytes = Math.min(LABEL_BYTES, byteCount - PREFIX_BYTES);
    return (bytes[startIndex] - VERSION) << Byte.SIZE
        ^ bytes[startIndex + 1]
        ^ computeCrc(bytes, labelIndex, labelBytes)
        ^ computeCrc(bytes, labelIndex + labelBytes, byteCount - PREFIX_BYTES - labelBytes);
  }

  private static int computeCrc(byte[] bytes, int startIndex, int byteCount) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, startIndex, byteCount);
    return (int) crc.getValue();
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
