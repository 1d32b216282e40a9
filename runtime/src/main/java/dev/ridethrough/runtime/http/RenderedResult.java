package dev.ridethrough.runtime.http;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.OutputPlan;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.serving.ServedResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One version as a line of JSON, with the position of each group in it. Readers with different key
 * filters therefore share one rendering, and copy slices of it. It is immutable.
 */
public final class RenderedResult {
  private static final int KEY_OVERHEAD_BYTES = 128;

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

  public int getGroupCount() {
    return keys.size();
  }

  public int getGroupBytes(int groupIndex) {
    return boundaries[groupIndex + 1] - boundaries[groupIndex];
  }

  /** Writes the result with only the groups whose index {@code selection} accepts. */
  public void writeGroups(OutputStream output, IntPredicate selection) throws IOException {
    output.write(json, 0, boundaries[0]);
    boolean first = true;
    for (int groupIndex = 0; groupIndex < keys.size(); groupIndex++) {
      if (selection.test(groupIndex)) {
        // Every group but the first begins with a comma.
        int start = boundaries[groupIndex] + (first && groupIndex > 0 ? 1 : 0);
        output.write(json, start, boundaries[groupIndex + 1] - start);
        first = false;
      }
    }
    output.write(json, boundaries[keys.size()], json.length - boundaries[keys.size()]);
  }

  void writeResult(OutputStream output, KeyFilter filter) throws IOException {
    if (filter.acceptsEveryKey()) {
      output.write(json);
    } else {
      writeGroups(output, groupIndex -> filter.acceptsKey(keys.get(groupIndex)));
    }
  }

  long getRetainedBytes() {
    return json.length + (keys.size() + 4L) * KEY_OVERHEAD_BYTES;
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
