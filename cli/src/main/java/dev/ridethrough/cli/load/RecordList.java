package dev.ridethrough.cli.load;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.RandomAccess;

/** Records in primitive arrays, so that the garbage collector has no object for each to copy. */
final class RecordList extends AbstractList<FileRecord> implements RandomAccess {
  private static final int FIELD_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private final LongArrayList timesMillis = new LongArrayList();
  private final LongArrayList lines = new LongArrayList();
  private final IntArrayList fileIndexes = new IntArrayList();
  private final IntArrayList textEnds = new IntArrayList();

  /** The text of each record, followed by a line feed. */
  private byte[] text = {};

  private int textSize;

  /** The inverse of {@link #encodeRecords}. */
  static RecordList decodeRecords(ByteBuffer input) {
    RecordList records = new RecordList();
    int count = input.getInt();
    records.timesMillis.size(count);
    records.lines.size(count);
    records.fileIndexes.size(count);
    records.textEnds.size(count);
    for (int index = 0; index < count; index++) {
      records.timesMillis.set(index, input.getLong());
      records.lines.set(index, input.getLong());
      records.fileIndexes.set(index, input.getInt());
      records.textEnds.set(index, input.getInt());
    }
    records.textSize = input.remaining();
    records.text = new byte[records.textSize];
    input.get(records.text);
    return records;
  }

  byte[] encodeRecords() {
    ByteBuffer output = ByteBuffer.allocate(Integer.BYTES + getByteCount()).putInt(size());
    for (int index = 0; index < size(); index++) {
      output.putLong(timesMillis.getLong(index)).putLong(lines.getLong(index));
      output.putInt(fileIndexes.getInt(index)).putInt(textEnds.getInt(index));
    }
    return output.put(text, 0, textSize).array();
  }

  /** Returns {@code header}, then one line for each record. */
  byte[] encodeBody(byte[] header) {
    byte[] body = Arrays.copyOf(header, header.length + textSize);
    System.arraycopy(text, 0, body, header.length, textSize);
    return body;
  }

  /** Iterates in order of event time. Records with equal times keep their order. */
  Iterator<FileRecord> iterateSorted() {
    int[] indexes = new int[size()];
    Arrays.setAll(indexes, index -> index);
    LongArrays.radixSortIndirect(indexes, timesMillis.elements(), 0, size(), true);
    return Arrays.stream(indexes).mapToObj(this::get).iterator();
  }

  int getByteCount() {
    return FIELD_BYTES * size() + textSize;
  }

  /** Excludes the line feeds. */
  int getTextByteCount() {
    return textSize - size();
  }

  long getTimeMillis(int index) {
    return timesMillis.getLong(index);
  }

  @Override
  public boolean add(FileRecord record) {
    timesMillis.add(record.timeMillis());
    lines.add(record.line());
    fileIndexes.add(record.fileIndex());
    text = ByteArrays.grow(text, textSize + record.textLength() + 1);
    System.arraycopy(record.bytes(), record.textOffset(), text, textSize, record.textLength());
    textSize += record.textLength();
    textEnds.add(textSize);
    text[textSize++] = '\n';
    return true;
  }

  @Override
  public FileRecord get(int index) {
    int textOffset = index == 0 ? 0 : textEnds.getInt(index - 1) + 1;
    return new FileRecord(
        timesMillis.getLong(index),
        fileIndexes.getInt(index),
        lines.getLong(index),
        text,
        textOffset,
        textEnds.getInt(index) - textOffset);
  }

  @Override
  public int size() {
    return timesMillis.size();
  }

  /** Keeps the arrays, so records that were returned earlier become invalid. */
  @Override
  public void clear() {
    timesMillis.clear();
    lines.clear();
    fileIndexes.clear();
    textEnds.clear();
    textSize = 0;
  }
}
