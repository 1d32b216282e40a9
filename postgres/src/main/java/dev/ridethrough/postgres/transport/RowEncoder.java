package dev.ridethrough.postgres.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.postgres.type.BinaryValues;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.TextValues;
import dev.ridethrough.runtime.result.CsvFormat;
import io.netty.buffer.ByteBuf;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes the bodies of DataRow and CopyData messages. */
final class RowEncoder {
  private final List<Field> fields;
  private final ZoneId zone;

  /** Most values, such as the window and the status, repeat those of the previous row. */
  private final @Nullable Object[] previousValues;

  private final byte[][] previousTexts;

  RowEncoder(List<Field> fields, ZoneId zone) {
    this.fields = fields;
    this.zone = zone;
    this.previousValues = new Object[fields.size()];
    this.previousTexts = new byte[fields.size()][];
  }

  void writeDataRow(ByteBuf output, @Nullable Object[] row, IntPredicate isBinaryColumn) {
    output.writeShort(row.length);
    for (int index = 0; index < row.length; index++) {
      Object value = row[index];
      if (value == null) {
        output.writeInt(-1);
      } else if (isBinaryColumn.test(index)) {
        int startIndex = output.writeInt(0).writerIndex();
        BinaryValues.writeValue(output, fields.get(index).type(), value, zone);
        output.setInt(startIndex - Integer.BYTES, output.writerIndex() - startIndex);
      } else {
        byte[] text = encodeText(index, value, UnaryOperator.identity());
        output.writeInt(text.length).writeBytes(text);
      }
    }
  }

  /** As in PostgreSQL, text is only quoted or escaped, so that a program reads it unchanged. */
  void writeCopyRow(ByteBuf output, @Nullable Object[] row, boolean isCsv) {
    for (int index = 0; index < row.length; index++) {
      if (index > 0) {
        output.writeByte(isCsv ? ',' : '\t');
      }
      if (row[index] instanceof Object value) {
        output.writeBytes(
            encodeText(index, value, isCsv ? RowEncoder::quoteCsv : RowEncoder::escapeText));
      } else if (!isCsv) {
        output.writeByte('\\').writeByte('N');
      }
    }
    output.writeByte('\n');
  }

  private byte[] encodeText(int index, Object value, UnaryOperator<String> escaper) {
    if (!value.equals(previousValues[index])) {
      previousValues[index] = value;
      String text = TextValues.formatValue(value, zone);
      previousTexts[index] = (value instanceof Number ? text : escaper.apply(text)).getBytes(UTF_8);
    }
    return previousTexts[index];
  }

  /** A line with only a backslash and a period ends the data. */
  private static String quoteCsv(String text) {
    return text.equals("\\.") ? '"' + text + '"' : CsvFormat.quoteField(text);
  }

  private static String escapeText(String text) {
    return text.replace("\\", "\\\\")
        .replace("\t", "\\t")
        .replace("\n", "\\n")
        .replace("\r", "\\r");
  }
}
