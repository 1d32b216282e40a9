package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.core.gateway.serving.ServedResult;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.result.WindowResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One version as a line of JSON, with the position of each group in it. Readers with different key
 * filters therefore share one rendering, and copy slices of it. It is immutable.
 */
public final class RenderedResult {
  private static final int KEY_OVERHEAD_BYTES = 128;
  private static final byte[] SUFFIX = "]}".getBytes(US_ASCII);

  private final byte[] json;

  /** The end of the text before the first group, then the end of each group. */
  private final int[] boundaries;

  private final List<List<@Nullable Object>> keys = new ArrayList<>();

  public RenderedResult(ServedResult served) {
    WindowResult result = served.decodeResult();
    OutputPlan output = served.query().getQuery().output();
    boundaries = new int[result.groups().size() + 1];
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (JsonGenerator generator = JsonResponses.MAPPER.createGenerator(buffer)) {
      writeHeader(generator, served, result);
      boundaries[0] = buffer.size() + generator.streamWriteOutputBuffered();
      for (WindowResult.Group group : result.groups()) {
        writeGroup(generator, output, group);
        keys.add(group.key());
        boundaries[keys.size()] = buffer.size() + generator.streamWriteOutputBuffered();
      }
      generator.writeEndArray().writeEndObject();
    }
    json = buffer.toByteArray();
  }

  /**
   * Returns the result, or if it exceeds {@code maxPartBytes}, several results that divide its
   * groups and begin with {@code part} (from 0) and {@code part_count}. A group is never divided.
   */
  public List<byte[]> splitParts(int maxPartBytes) {
    List<Integer> cuts = new ArrayList<>(List.of(0));
    for (int groupIndex = 1; groupIndex < keys.size(); groupIndex++) {
      if (boundaries[groupIndex + 1] - boundaries[cuts.getLast()] > maxPartBytes) {
        cuts.add(groupIndex);
      }
    }
    int partCount = cuts.size();
    cuts.add(keys.size());
    return partCount == 1
        ? List.of(json)
        : IntStream.range(0, partCount)
            .mapToObj(part -> renderPart(part, partCount, cuts.get(part), cuts.get(part + 1)))
            .toList();
  }

  void writeResult(OutputStream output, KeyFilter filter) throws IOException {
    if (filter.acceptsEveryKey()) {
      output.write(json);
      return;
    }
    output.write(json, 0, boundaries[0]);
    boolean first = true;
    for (int groupIndex = 0; groupIndex < keys.size(); groupIndex++) {
      if (filter.acceptsKey(keys.get(groupIndex))) {
        int start = first ? getGroupStart(groupIndex) : boundaries[groupIndex];
        output.write(json, start, boundaries[groupIndex + 1] - start);
        first = false;
      }
    }
    output.write(SUFFIX);
  }

  long getRetainedBytes() {
    return json.length + (keys.size() + 4L) * KEY_OVERHEAD_BYTES;
  }

  private byte[] renderPart(int part, int partCount, int fromGroupIndex, int toGroupIndex) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(
        ("{\"part\":" + part + ",\"part_count\":" + partCount + ",").getBytes(US_ASCII));
    output.write(json, 1, boundaries[0] - 1);
    int start = getGroupStart(fromGroupIndex);
    output.write(json, start, boundaries[toGroupIndex] - start);
    output.writeBytes(SUFFIX);
    return output.toByteArray();
  }

  /** Skips the comma that precedes every group but the first. */
  private int getGroupStart(int groupIndex) {
    return boundaries[groupIndex] + (groupIndex == 0 ? 0 : 1);
  }

  private static void writeHeader(
      JsonGenerator generator, ServedResult served, WindowResult result) {
    generator
        .writeStartObject()
        .writeStringProperty("query", served.query().getQuery().name())
        .writeStringProperty("window_start", formatTime(served.getWindowStartMillis()))
        .writeStringProperty("window_end", formatTime(result.windowEndMillis()))
        .writeNumberProperty("version", served.version().version())
        .writePOJOProperty("status", result.status())
        .writeStringProperty("closed_at", formatTime(result.closedAtMillis()));
    if (result.reason() != null) {
      generator.writeStringProperty("reason", result.reason());
    }
    generator.writeArrayPropertyStart("groups");
  }

  private static void writeGroup(
      JsonGenerator generator, OutputPlan output, WindowResult.Group group) {
    generator.writeStartObject().writeObjectPropertyStart("key");
    writeValues(generator, output.keyColumns(), group.key());
    generator.writeEndObject().writePOJOProperty("status", group.status());
    generator.writeArrayPropertyStart("rows");
    for (WindowResult.Row row : group.rows()) {
      generator.writeStartObject();
      writeValues(generator, output.rowColumns(), row.values());
      if (!row.bounds().isEmpty()) {
        writeBounds(generator, output.rowColumns(), row.bounds());
      }
      generator.writeEndObject();
    }
    generator.writeEndArray().writeEndObject();
  }

  private static void writeValues(
      JsonGenerator generator, List<Column> columns, List<@Nullable Object> values) {
    for (int index = 0; index < columns.size(); index++) {
      generator.writeName(columns.get(index).name());
      switch (values.get(index)) {
        case null -> generator.writeNull();
        case BigDecimal number -> generator.writeNumber(number);
        case Boolean flag -> generator.writeBoolean(flag);
        case Object textOrInstant -> generator.writeString(textOrInstant.toString());
      }
    }
  }

  private static void writeBounds(
      JsonGenerator generator, List<Column> columns, List<WindowResult.@Nullable Bounds> bounds) {
    generator.writeObjectPropertyStart("bounds");
    for (int index = 0; index < columns.size(); index++) {
      WindowResult.Bounds columnBounds = bounds.get(index);
      if (columnBounds != null) {
        generator.writeArrayPropertyStart(columns.get(index).name());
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
