package dev.ridethrough.formats;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.json.JsonMapper;

/** Divides one NDJSON body or JSON array into records. */
final class JsonBatchParser {
  private static final int ESTIMATED_FIELD_BYTES = 16;
  private static final JsonMapper MAPPER = new JsonMapper();

  private final byte[] body;
  private final BatchBuilder builder;
  private final IntArrayList recordStarts;
  private final IntArrayList recordEnds;

  JsonBatchParser(byte[] body, InputSchema schema, IntConsumer rowCountHandler) {
    this.body = body;
    int expectedRowCount = BatchBuilder.estimateRowCount(body, schema, ESTIMATED_FIELD_BYTES);
    builder = new BatchBuilder(schema, expectedRowCount);
    builder.setRowCountHandler(rowCountHandler);
    recordStarts = new IntArrayList(expectedRowCount);
    recordEnds = new IntArrayList(expectedRowCount);
  }

  /** Parses one record from each line that is not blank. */
  ParsedText parseLines() {
    JsonRecordParser records = new JsonRecordParser(builder, false);
    int position = skipWhitespace(Utf8.skipByteOrderMark(body));
    while (position < body.length) {
      position = addRecord(position, records.parseLine(body, position));
    }
    return buildText();
  }

  /** Parses an array. A syntax error fails the body, since later records cannot be located. */
  ParsedText parseArray() {
    int position = skipWhitespace(Utf8.skipByteOrderMark(body));
    if (position == body.length) {
      return buildText();
    }
    if (isByte(position, '{') && builder.getSource().textFormat().recordsKey() != null) {
      parseElements(findRecordsArray(position));
      return buildText();
    }
    if (!isByte(position, '[')) {
      throw new MalformedBatchException(
          "an application/json body must be a UTF-8 array of objects; enclose the records in [ ],"
              + " or send one object on each line as application/x-ndjson. If the array is"
              + " inside an object, set "
              + builder.getSource().formatSetting("json_records_key"));
    }
    position = parseElements(position);
    if (skipWhitespace(position + 1) != body.length) {
      throw describeSyntaxError(position, "text follows the closing ']'");
    }
    return buildText();
  }

  /** Checks the syntax of the object at {@code start}, and returns the index of the key's array. */
  private int findRecordsArray(int start) {
    int[] arrayStart = {0};
    try (JsonParser parser = MAPPER.createParser(body, start, body.length - start)) {
      parser.nextToken();
      JsonEnvelope.readRecords(
          parser,
          builder.getSource(),
          () -> {
            arrayStart[0] = start + (int) parser.currentTokenLocation().getByteOffset();
            parser.skipChildren();
          });
      if (parser.nextToken() != null) {
        throw new MalformedBatchException("text follows the JSON object");
      }
    } catch (JacksonException cause) {
      throw new MalformedBatchException(
          "the JSON object is not valid: " + BatchParser.describeJsonError(cause));
    }
    return arrayStart[0];
  }

  /** Parses the array at {@code start}, and returns the index of its closing bracket. */
  private int parseElements(int start) {
    int position = skipWhitespace(start + 1);
    if (!isByte(position, ']')) {
      JsonRecordParser records = new JsonRecordParser(builder, true);
      position = parseElement(records, position);
      while (isByte(position, ',')) {
        position = parseElement(records, skipWhitespace(position + 1));
      }
    }
    if (!isByte(position, ']')) {
      throw describeSyntaxError(position, "expected ',' or ']'");
    }
    return position;
  }

  private int parseElement(JsonRecordParser records, int start) {
    if (start == body.length || isByte(start, ']')) {
      throw describeSyntaxError(start, "expected a record; remove a trailing comma");
    }
    try {
      return addRecord(start, records.parseElement(body, start));
    } catch (JacksonException cause) {
      throw describeSyntaxError(start, BatchParser.describeJsonError(cause));
    }
  }

  /** Returns the index of the first byte after the record that is not whitespace. */
  private int addRecord(int start, int end) {
    recordStarts.add(start);
    recordEnds.add(end);
    return skipWhitespace(end);
  }

  private ParsedText buildText() {
    return ParsedText.buildText(builder, body, 0, recordStarts, recordEnds);
  }

  private MalformedBatchException describeSyntaxError(int position, String problem) {
    return new MalformedBatchException(
        "the JSON array is not valid at record index=%d, byte offset=%d: %s"
            .formatted(recordStarts.size(), position, problem));
  }

  private boolean isByte(int position, char expected) {
    return position < body.length && body[position] == expected;
  }

  private int skipWhitespace(int start) {
    return Utf8.skipWhitespace(body, start, body.length);
  }
}
