package dev.ridethrough.runtime.result;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.GroupHeader;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.ObjectWriter;

/**
 * Buffers the elements of one version's JSON. Each is a root value of the generator, so that a
 * caller can begin and end at any row. The caller writes the commas between groups and rows.
 */
public final class ResultJsonWriter implements AutoCloseable {
  /** Ends a group or a result. */
  public static final String END = "]}";

  private static final ObjectWriter WRITER = ApiJson.MAPPER.writer().withRootValueSeparator("");

  /** The text between a group's key and its first row, by its status. */
  private static final Map<ResultStatus, SerializedString> GROUP_INFIXES =
      Stream.of(ResultStatus.values())
          .collect(
              Collectors.toUnmodifiableMap(
                  status -> status,
                  status ->
                      new SerializedString(
                          ",\"status\":" + WRITER.writeValueAsString(status) + ",\"rows\":[")));

  private static final SerializedString GROUP_PREFIX = new SerializedString("{\"key\":");
  private static final SerializedString SERIALIZED_END = new SerializedString(END);
  private static final int MAX_LONG_DIGITS = 18;

  private final ServedResult result;
  private final String windowStart;
  private final String windowEnd;
  private final SerializedString[] keyNames;
  private final SerializedString[] rowNames;
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final JsonGenerator generator = WRITER.createGenerator(buffer);

  public ResultJsonWriter(ServedResult result) {
    this.result = result;
    windowStart = formatTime(result.getWindowStartMillis());
    windowEnd = formatTime(result.version().windowEndMillis());
    ResultSchema schema = result.query().getQuery().resultSchema();
    keyNames = encodeNames(schema.keyColumns());
    rowNames = encodeNames(schema.rowColumns());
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
    generator.writeRaw(",\"groups\":[");
    return this;
  }

  /** Writes the text before a group's first row. */
  public ResultJsonWriter writeGroupStart(GroupHeader group) {
    generator.writeRaw(GROUP_PREFIX);
    writeObject(keyNames, group.key());
    generator.writeRaw(GROUP_INFIXES.get(group.status()));
    return this;
  }

  public ResultJsonWriter writeRow(WindowResult.Row row) {
    generator.writeStartObject();
    writeValues(rowNames, row.values());
    if (!row.bounds().isEmpty()) {
      writeBounds(row.bounds());
    }
    generator.writeEndObject();
    return this;
  }

  /**
   * Writes the key of one row's message. {@code key} is null for the row of an unavailable window.
   */
  public ResultJsonWriter writeRowKey(@Nullable List<@Nullable Object> key, int rowIndex) {
    writeWindowStart();
    generator.writeRaw(",\"key\":");
    if (key == null) {
      generator.writeNull();
    } else {
      writeObject(keyNames, key);
    }
    generator.writeRaw(",\"row\":").writeNumber(rowIndex).writeRaw('}');
    return this;
  }

  /** {@code names} are from {@link #encodeNames}. */
  public ResultJsonWriter writeObject(SerializedString[] names, List<@Nullable Object> values) {
    generator.writeStartObject();
    writeValues(names, values);
    generator.writeEndObject();
    return this;
  }

  /** Returns the buffered text, and clears the buffer. */
  public byte[] takeBytes() {
    generator.flush();
    byte[] bytes = buffer.toByteArray();
    buffer.reset();
    return bytes;
  }

  @Override
  public void close() {
    generator.close();
  }

  ResultJsonWriter writeComma() {
    generator.writeRaw(',');
    return this;
  }

  void writeEnd() {
    generator.writeRaw(SERIALIZED_END);
  }

  int getSizeBytes() {
    return buffer.size() + generator.streamWriteOutputBuffered();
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

  private void writeValues(SerializedString[] names, List<@Nullable Object> values) {
    for (int index = 0; index < names.length; index++) {
      generator.writeName(names[index]);
      switch (values.get(index)) {
        case null -> generator.writeNull();
        case BigDecimal number when number.scale() == 0 && number.precision() <= MAX_LONG_DIGITS ->
            generator.writeNumber(number.longValue());
        case BigDecimal number -> generator.writeNumber(number);
        case Number number -> generator.writeNumber(number.longValue());
        case Boolean flag -> generator.writeBoolean(flag);
        case Object textOrInstant -> generator.writeString(textOrInstant.toString());
      }
    }
  }

  private void writeBounds(List<WindowResult.@Nullable Bounds> bounds) {
    generator.writeObjectPropertyStart("bounds");
    for (int index = 0; index < rowNames.length; index++) {
      WindowResult.Bounds columnBounds = bounds.get(index);
      if (columnBounds != null) {
        generator.writeName(rowNames[index]).writeStartArray();
        generator.writeNumber(columnBounds.lower()).writeNumber(columnBounds.upper());
        generator.writeEndArray();
      }
    }
    generator.writeEndObject();
  }

  private static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }
}
