package dev.ridethrough.postgres.transport;

import dev.ridethrough.postgres.type.Field;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a statement are sent to its client.
 *
 * @param binaryFlags none for text, one for all columns, or one for each column
 */
public record RowFormat(Kind kind, List<Boolean> binaryFlags, ZoneId zone) {
  /** The message that carries a row. */
  public enum Kind {
    DATA_ROW,
    COPY_TEXT,
    COPY_CSV,
    /** MOVE skips its rows. */
    NONE
  }

  public static boolean isBinaryColumn(List<Boolean> binaryFlags, int index) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : index);
  }

  public Consumer<@Nullable Object[]> createRowWriter(List<Field> fields, MessageWriter writer) {
    RowEncoder encoder = new RowEncoder(fields, zone);
    return switch (kind) {
      case DATA_ROW ->
          row ->
              writer.writeMessage(
                  'D',
                  body ->
                      encoder.writeDataRow(body, row, index -> isBinaryColumn(binaryFlags, index)));
      case COPY_TEXT, COPY_CSV ->
          row ->
              writer.writeMessage(
                  'd', body -> encoder.writeCopyRow(body, row, kind == Kind.COPY_CSV));
      case NONE -> _ -> {};
    };
  }
}
