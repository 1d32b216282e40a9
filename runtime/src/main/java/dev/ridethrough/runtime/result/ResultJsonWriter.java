package dev.ridethrough.runtime.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.EncodedValues;
import dev.ridethrough.core.result.codec.GroupCursor;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.NumberOutput;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.ObjectWriter;

/**
 * Buffers the elements of one version's JSON, so that a caller can begin and end at any row. The
 * caller writes the commas between groups and rows. Names, punctuation, numbers of 64 bits and
 * plain ASCII are most of a large result, and are copied from the payload into the buffer; a
 * generator formats all other values.
 */
public final class ResultJsonWriter implements AutoCloseable {
  /** Ends a group or a result. */
  public static final String END = "]}";

  private static final ObjectWriter WRITER = ApiJson.MAPPER.writer().withRootValueSeparator("");

  /** The text between a group's key and its first row, by its status. */
  private static final byte[][] GROUP_INFIXES =
      Stream.of(ResultStatus.values())
          .map(status -> "},\"status\":" + WRITER.writeValueAsString(status) + ",\"rows\":[")
          .map(text -> text.getBytes(UTF_8))
          .toArray(byte[][]::new);

  private static final byte[] GROUP_PREFIX = "{\"key\":{".getBytes(UTF_8);
  private static final byte[] END_BYTES = END.getBytes(UTF_8);
  private static final int MAX_LONG_BYTES = 20;
  private static final int MAX_LONG_DIGITS = 18;

  private final ServedResult result;
  private final String windowStart;
  private final String windowEnd;
  private final SerializedString[] keyNames;
  private final SerializedString[] rowNames;
  private final ByteWriter buffer = new ByteWriter();
  private final byte[][] keyPrefixes;
  private final byte[][] rowPrefixes;
  private final byte[] digits = new byte[MAX_LONG_BYTES];

  /** Is flushed before each direct write to {@link #buffer}. */
  private final JsonGenerator generator =
      WRITER.createGenerator(
          new OutputStream() {
            @Override
            public void write(int value) {
              buffer.writeByte(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int byteCount) {
              buffer.writeRawBytes(bytes, offset, byteCount);
            }
          });

  public ResultJsonWriter(ServedResult result) {
    this.result = result;
    windowStart = formatTime(result.getWindowStartMillis());
    windowEnd = formatTime(result.version().windowEndMillis());
    ResultSchema schema = result.query().getQuery().resultSchema();
    keyNames = encodeNames(schema.keyColumns());
    rowNames = encodeNames(schema.rowColumns());
    keyPrefixes = encodePrefixes(keyNames);
    rowPrefixes = encodePrefixes(rowNames);
  }

  /** Writes the text before the first group. */
  public ResultJsonWriter writeResultStart(@Nullable String reason) {
    ResultVersion version = result.version();
    writeWindowStart();
    generator.writeRaw(",\"version\":").writeNumber(version.version());
    generator.writeRaw(",\"status\":").writePOJO(version.status());
    generator.writeRaw(",\"revision\":").writeNumber(version.revision().number());
    generator.writeRaw(",\"final\":").writeBoolean(version.revision().isFinal());
    // The field is required, so an open window has its publication time there.
    long closedAtMillis = version.isOpen() ? version.publishedAtMillis() : version.closedAtMillis();
    generator.writeRaw(",\"closed_at\":").writeString(formatTime(closedAtMillis));
    if (version.isOpen()) {
      generator.writeRaw(",\"open\":true");
    }
    if (reason != null) {
      generator.writeRaw(",\"reason\":").writeString(reason);
    }
    generator.writeRaw(",\"groups\":[").flush();
    return this;
  }

  /** Writes the text before a group's first row. */
  public ResultJsonWriter writeGroupStart(GroupCursor group) {
    writeBytes(GROUP_PREFIX);
    writeEncodedValues(keyPrefixes, group.getKey());
    writeBytes(GROUP_INFIXES[group.getStatus().ordinal()]);
    return this;
  }

  public ResultJsonWriter writeRow(GroupCursor group) {
    buffer.writeByte('{');
    writeEncodedValues(rowPrefixes, group.getRowValues());
    if (!group.getRowBounds().isEmpty()) {
      writeBounds(group.getRowBounds());
    }
    buffer.writeByte('}');
    return this;
  }

  /**
   * Writes the key of one row's message. {@code key} is null for the row of an unavailable window.
   */
  public ResultJsonWriter writeRowKey(@Nullable List<@Nullable Object> key, int rowIndex) {
    writeWindowStart();
    generator.writeRaw(",\"key\":").flush();
    if (key == null) {
      generator.writeNull();
    } else {
      writeObject(keyNames, key);
    }
    generator.writeRaw(",\"row\":").writeNumber(rowIndex).writeRaw('}').flush();
    return this;
  }

  /** {@code names} are from {@link #encodeNames}. */
  public ResultJsonWriter writeObject(SerializedString[] names, List<@Nullable Object> values) {
    buffer.writeByte('{');
    writeValues(names, values);
    buffer.writeByte('}');
    return this;
  }

  /** Returns the buffered text, and clears the buffer. */
  public byte[] takeBytes() {
    byte[] bytes = buffer.toByteArray();
    buffer.clearBytes();
    return bytes;
  }

  @Override
  public void close() {
    generator.close();
  }

  ResultJsonWriter writeComma() {
    buffer.writeByte(',');
    return this;
  }

  void writeEnd() {
    writeBytes(END_BYTES);
  }

  int getSizeBytes() {
    return buffer.getLength();
  }

  public static SerializedString[] encodeNames(List<Column> columns) {
    return columns.stream()
        .map(column -> new SerializedString(column.name()))
        .toArray(SerializedString[]::new);
  }

  private void writeWindowStart() {
    generator.writeRaw("{\"query\":").writeString(result.query().getQuery().name());
    generator.writeRaw(",\"window_start\":").writeString(windowStart);
    generator.writeRaw(",\"window_end\":").writeString(windowEnd);
  }

  /** Returns the text before each value of an object. */
  private byte[][] encodePrefixes(SerializedString[] names) {
    byte[][] prefixes = new byte[names.length][];
    for (int index = 0; index < names.length; index++) {
      writeName(names[index], index == 0);
      prefixes[index] = takeBytes();
    }
    return prefixes;
  }

  private void writeEncodedValues(byte[][] prefixes, EncodedValues values) {
    for (int index = 0; index < prefixes.length; index++) {
      writeBytes(prefixes[index]);
      if (values.isLongDecimal(index) && values.getScale(index) >= 0) {
        writeDecimal(values.getUnscaledValue(index), values.getScale(index));
      } else if (!values.isText(index) || !tryWritePlainText(values, index)) {
        writeValue(values.decodeValue(index));
      }
    }
  }

  private void writeDecimal(long unscaledValue, int scale) {
    int length = NumberOutput.outputLong(unscaledValue, digits, 0);
    if (scale == 0) {
      buffer.writeRawBytes(digits, 0, length);
      return;
    }
    int signLength = unscaledValue < 0 ? 1 : 0;
    int pointIndex = Math.max(signLength, length - scale);
    buffer.writeRawBytes(digits, 0, pointIndex);
    if (pointIndex == signLength) {
      buffer.writeByte('0');
    }
    buffer.writeByte('.');
    for (int digitCount = length - pointIndex; digitCount < scale; digitCount++) {
      buffer.writeByte('0');
    }
    buffer.writeRawBytes(digits, pointIndex, length - pointIndex);
  }

  /** Returns false, and writes nothing, unless the text is ASCII that needs no escape. */
  private boolean tryWritePlainText(EncodedValues values, int index) {
    byte[] utf8 = values.getBuffer();
    int startIndex = values.getTextStartIndex(index);
    int endIndex = values.getTextEndIndex(index);
    for (int byteIndex = startIndex; byteIndex < endIndex; byteIndex++) {
      if (utf8[byteIndex] < ' ' || utf8[byteIndex] == '"' || utf8[byteIndex] == '\\') {
        return false;
      }
    }
    buffer.writeByte('"').writeRawBytes(utf8, startIndex, endIndex - startIndex).writeByte('"');
    return true;
  }

  private void writeValues(SerializedString[] names, List<@Nullable Object> values) {
    for (int index = 0; index < names.length; index++) {
      writeName(names[index], index == 0);
      writeValue(values.get(index));
    }
  }

  private void writeValue(@Nullable Object value) {
    switch (value) {
      case null -> generator.writeNull().flush();
      case BigDecimal number when number.scale() == 0 && number.precision() <= MAX_LONG_DIGITS ->
          writeDecimal(number.longValue(), 0);
      case BigDecimal number -> generator.writeNumber(number).flush();
      case Number number -> writeDecimal(number.longValue(), 0);
      case Boolean flag -> generator.writeBoolean(flag).flush();
      case Object textOrInstant -> generator.writeString(textOrInstant.toString()).flush();
    }
  }

  /** A row with bounds has at least one value, so they follow a comma. */
  private void writeBounds(List<WindowResult.@Nullable Bounds> bounds) {
    generator.writeRaw(",\"bounds\":").writeStartObject();
    for (int index = 0; index < rowNames.length; index++) {
      WindowResult.Bounds columnBounds = bounds.get(index);
      if (columnBounds != null) {
        generator.writeName(rowNames[index]).writeStartArray();
        generator.writeNumber(columnBounds.lower()).writeNumber(columnBounds.upper());
        generator.writeEndArray();
      }
    }
    generator.writeEndObject().flush();
  }

  private void writeName(SerializedString name, boolean isFirst) {
    if (!isFirst) {
      buffer.writeByte(',');
    }
    buffer.writeByte('"');
    writeBytes(name.asQuotedUTF8());
    buffer.writeByte('"').writeByte(':');
  }

  private void writeBytes(byte[] bytes) {
    buffer.writeRawBytes(bytes, 0, bytes.length);
  }

  private static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }
}
