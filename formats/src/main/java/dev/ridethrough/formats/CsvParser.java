package dev.ridethrough.formats;

import dev.ridethrough.core.plan.SourcePlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses one CSV body with a header. See journal/text-parsers.md for why it uses no library. */
final class CsvParser {
  private static final int ESTIMATED_FIELD_BYTES = 8;
  private static final int MAX_HEADER_FIELDS = 16_384;
  private static final List<String> COMMON_SEPARATORS = List.of(",", ";", "\t", "|");
  private static final String QUOTE_ERROR =
      "a quoted field is not closed within %d bytes, or has text after its closing quote;"
              .formatted(CsvFieldScanner.MAX_QUOTED_BYTES)
          + " write a quote inside a field as two quotes";

  private final byte[] body;
  private final SourcePlan source;
  private final BatchBuilder builder;
  private final CsvFieldScanner fields;
  private final PlainValueScanner[] scanners;
  private final byte fieldSeparator;
  private final NumberScanner number = new NumberScanner();
  private final IntArrayList recordStarts;
  private final IntArrayList recordEnds;
  private int[] fieldColumns = new int[0];

  /**
   * Null unless the job declares a conversion. Those cost a string for each value, and cannot be
   * inferred safely; see journal/input-shapes.md.
   */
  private @Nullable CsvFieldConverter converter;

  /** The first error of the current record. */
  private @Nullable String error;

  CsvParser(byte[] body, InputSchema schema, IntConsumer rowCountHandler) {
    this.body = body;
    source = schema.source();
    int expectedRowCount = BatchBuilder.estimateRowCount(body, schema, ESTIMATED_FIELD_BYTES);
    builder = new BatchBuilder(schema, expectedRowCount);
    builder.setRowCountHandler(rowCountHandler);
    recordStarts = new IntArrayList(expectedRowCount);
    recordEnds = new IntArrayList(expectedRowCount);
    fieldSeparator = (byte) source.textFormat().separator();
    fields = new CsvFieldScanner(body, fieldSeparator);
    scanners = PlainValueScanner.createScanners(builder);
  }

  ParsedText parseRecords() {
    int headerStart = fields.skipBlankLines(Utf8.skipByteOrderMark(body));
    int headerEnd = headerStart == body.length ? headerStart : parseHeader(headerStart);
    int position = fields.skipBlankLines(headerEnd);
    while (position < body.length) {
      int end = parseRecord(position);
      recordStarts.add(position);
      recordEnds.add(end);
      position = fields.skipBlankLines(end);
    }
    return ParsedText.buildText(builder, body, headerEnd, recordStarts, recordEnds);
  }

  private int parseHeader(int start) {
    List<String> fieldNames = new ArrayList<>();
    int end = start - 1;
    do {
      if (fieldNames.size() == MAX_HEADER_FIELDS) {
        throw new MalformedBatchException(
            "the CSV header has more than %d fields".formatted(MAX_HEADER_FIELDS));
      }
      end = fields.scanField(end + 1);
      fieldNames.add(
          Utf8.decodeRecord(fields.getValueBytes(), fields.getValueStart(), fields.getValueEnd()));
    } while (fields.isSeparator(end));
    // R's write.csv gives the row names an empty header field, and write.table gives them none.
    if (source.textFormat().hasRowNames() && !fieldNames.getFirst().isEmpty()) {
      fieldNames.addFirst("");
    }
    ColumnNames names = new ColumnNames(source);
    boolean hasAllColumns =
        fieldNames.stream().filter(name -> names.findColumn(name) != ColumnNames.UNDECLARED).count()
            >= source.columns().size();
    String correction = hasAllColumns ? "add it" : suggestCorrection(names, start, end);
    boolean joinsEventTime = !source.textFormat().eventTimeFields().isEmpty();
    if (!joinsEventTime
        && source.eventTimeIndex() >= 0
        && fieldNames.stream()
            .noneMatch(name -> names.findColumn(name) == source.eventTimeIndex())) {
      correction +=
          "; if other fields hold the event time, set source.csv_event_time_fields,"
              + " such as [date, time], or [\"\"] for an unnamed field";
    }
    fieldColumns =
        names.mapFields(
            fieldNames,
            builder.getRequiredColumnCount(),
            "the CSV header",
            correction,
            joinsEventTime ? source.eventTimeIndex() : ColumnNames.UNDECLARED);
    builder.setPresentColumns(fieldColumns);
    if (CsvFieldConverter.isRequired(source.textFormat())) {
      converter = new CsvFieldConverter(source, fieldNames, builder);
    }
    return end;
  }

  private String suggestCorrection(ColumnNames names, int headerStart, int headerEnd) {
    if (!Utf8.isValid(body, headerStart, headerEnd)) {
      return "the header is not valid UTF-8; save the input as UTF-8";
    }
    String header = Utf8.decodeRecord(body, headerStart, headerEnd).replace("\"", "");
    String declared = String.valueOf(source.textFormat().separator());
    for (String separator : COMMON_SEPARATORS) {
      if (!separator.equals(declared)
          && header.contains(separator)
          && Arrays.stream(header.split(Pattern.quote(separator)))
              .anyMatch(name -> names.findColumn(name) != ColumnNames.UNDECLARED)) {
        return "its separator appears to be \"%1$s\", not \"%2$s\": set %3$s to \"%1$s\""
            .formatted(separator, declared, source.formatSetting("csv_separator"))
            .replace("\t", "\\t");
      }
    }
    return "the first line must name every column of the job, so remove any title above it";
  }

  /** Parses the record at {@code start}, and returns its end. */
  private int parseRecord(int start) {
    error = null;
    int fieldCount = 0;
    fields.clearLineBreak();
    int end = start - 1;
    do {
      int column =
          fieldCount < fieldColumns.length ? fieldColumns[fieldCount] : ColumnNames.UNDECLARED;
      end =
          converter == null
              ? parseField(column, end + 1)
              : parseConvertedField(converter, fieldCount, column, end + 1);
      fieldCount++;
    } while (fields.isSeparator(end));
    if (fieldCount != fieldColumns.length && !QUOTE_ERROR.equals(error)) {
      error = describeFieldCount(fieldCount);
    }
    if (error == null && fields.hasLineBreak() && enclosesRecord(start, end)) {
      error =
          "a quoted field spans a line that looks like another record; close its quote, or send"
              + " such text as JSON";
    }
    if (converter != null && error == null) {
      error = converter.appendEventTime();
    }
    if (error == null) {
      builder.addRows(1);
    } else {
      builder.finishInvalidRow(error);
    }
    return end;
  }

  /**
   * Returns whether several lines of a record each have the header's fields and a valid event time.
   */
  private boolean enclosesRecord(int start, int end) {
    String separator = Pattern.quote(String.valueOf(source.textFormat().separator()));
    return new String(body, start, end - start, StandardCharsets.UTF_8)
            .lines()
            .map(line -> line.split(separator, -1))
            .filter(values -> values.length == fieldColumns.length && hasValidEventTime(values))
            .count()
        > 1;
  }

  private boolean hasValidEventTime(String[] values) {
    try {
      for (int index = 0; index < values.length; index++) {
        if (fieldColumns[index] == source.eventTimeIndex()) {
          builder
              .getParser(fieldColumns[index])
              .getTimestamps()
              .parseTimestamp(values[index].replace("\"", "").strip());
        }
      }
      return true;
    } catch (InvalidRecordException _) {
      return false;
    }
  }

  private int parseField(int column, int start) {
    if (column != ColumnNames.UNDECLARED) {
      PlainValueScanner scanner = scanners[column];
      int end =
          scanner.isText ? appendPlainText(scanner, start) : appendPlainNumber(scanner, start);
      if (end != PlainValueScanner.DECLINED) {
        return end;
      }
    }
    return parseAnyField(column, start);
  }

  private int appendPlainNumber(PlainValueScanner scanner, int start) {
    int end = scanner.scanNumber(body, start);
    if (end == PlainValueScanner.DECLINED || !fields.isFieldEnd(end)) {
      return PlainValueScanner.DECLINED;
    }
    scanner.appendNumber();
    return end;
  }

  private int appendPlainText(PlainValueScanner scanner, int start) {
    int quoteCount = start < body.length && body[start] == '"' ? 1 : 0;
    int textStart = start + quoteCount;
    int textEnd =
        PlainValueScanner.scanText(body, textStart, quoteCount == 1 ? (byte) '"' : fieldSeparator);
    if (textEnd == PlainValueScanner.DECLINED
        || (quoteCount == 1 ? body[textEnd] != '"' : body[start] == ' ' || body[textEnd - 1] == ' ')
        || !fields.isFieldEnd(textEnd + quoteCount)) {
      return PlainValueScanner.DECLINED;
    }
    scanner.vector.appendText(body, textStart, textEnd - textStart);
    return textEnd + quoteCount;
  }

  private int parseAnyField(int column, int start) {
    if (column != ColumnNames.UNDECLARED
        && !builder.getVector(column).isText()
        && number.scanNumber(body, start, body.length)
        && fields.isFieldEnd(number.getEnd())
        && builder.tryAppendNumber(column, number)) {
      return number.getEnd();
    }
    int end = fields.scanField(start);
    if (fields.isMalformed()) {
      error = QUOTE_ERROR;
    } else if (column != ColumnNames.UNDECLARED && error == null) {
      appendScannedField(column);
    }
    return end;
  }

  private int parseConvertedField(
      CsvFieldConverter fieldConverter, int fieldIndex, int column, int start) {
    if (!fieldConverter.convertsField(fieldIndex, column)) {
      return parseField(column, start);
    }
    int end = fields.scanField(start);
    if (fields.isMalformed()) {
      error = QUOTE_ERROR;
    } else if (error == null) {
      String text =
          Utf8.decodeText(fields.getValueBytes(), fields.getValueStart(), fields.getValueEnd());
      boolean isNull = fieldConverter.isNullValue(column, text);
      fieldConverter.storeTimePart(fieldIndex, isNull ? "" : text);
      if (column == ColumnNames.UNDECLARED) {
        return end;
      }
      if (isNull) {
        builder.getVector(column).appendNull();
      } else if (fieldConverter.convertsNumbers(column)) {
        error = fieldConverter.appendNumber(column, text);
        suggestSetting(column);
      } else {
        appendScannedField(column);
      }
    }
    return end;
  }

  private void appendScannedField(int column) {
    if (fields.getValueStart() == fields.getValueEnd()) {
      builder.getVector(column).appendNull();
      return;
    }
    try {
      builder.appendText(
          column, fields.getValueBytes(), fields.getValueStart(), fields.getValueEnd());
    } catch (InvalidRecordException cause) {
      error = cause.getMessage();
      suggestSetting(column);
    }
  }

  /** Adds to any error of the scanned field the setting that may make it valid. */
  private void suggestSetting(int column) {
    if (error == null || !source.columns().get(column).type().holdsNumbers()) {
      return;
    }
    String text =
        Utf8.decodeText(fields.getValueBytes(), fields.getValueStart(), fields.getValueEnd());
    if (text.codePoints().noneMatch(Character::isDigit)) {
      error += "; if it means NULL, list it in " + source.formatSetting("csv_null_values");
    } else if (source.textFormat().currencySymbol() == null
        && text.codePoints()
            .anyMatch(point -> Character.getType(point) == Character.CURRENCY_SYMBOL)) {
      error += "; for an amount, set " + source.formatSetting("csv_currency_symbol");
    }
  }

  private String describeFieldCount(int fieldCount) {
    return "the record has "
        + fieldCount
        + " fields, but the header has "
        + fieldColumns.length
        + (fieldCount > fieldColumns.length
            ? "; quote each value that contains the separator"
            : "; write an empty field for NULL")
        + (fieldCount == fieldColumns.length + 1 && !source.textFormat().hasRowNames()
            ? ", or if each record starts with a row name, set "
                + source.formatSetting("csv_row_names")
            : "");
  }
}
