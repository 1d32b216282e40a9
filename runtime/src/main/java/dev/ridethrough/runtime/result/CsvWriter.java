package dev.ridethrough.runtime.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.gateway.serving.ServingException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import org.jspecify.annotations.Nullable;

/** Writes a header and the rows of a cursor in the {@link CsvFormat}. */
public final class CsvWriter {
  private static final int ROWS_PER_YIELD = 1024;

  private CsvWriter() {}

  /** After an IOException, which may also come from the log, the output is truncated. */
  @SuppressWarnings("ThreadPriorityCheck")
  public static void writeRows(OutputStream output, RowLayout layout, RowCursor rows)
      throws IOException {
    Writer writer = new OutputStreamWriter(output, UTF_8);
    writer.write(CsvFormat.formatLine(layout.columns().stream().map(Column::name).toList()) + '\n');
    // Most values, such as the window and the status, are the same object as in the previous row.
    @Nullable Object[] previousRow = new Object[layout.columns().size()];
    String[] fields = new String[previousRow.length];
    long rowCount = 0;
    try {
      for (@Nullable Object[] row = rows.readRow(); row != null; row = rows.readRow()) {
        for (int index = 0; index < row.length; index++) {
          if (rowCount == 0 || row[index] != previousRow[index]) {
            fields[index] = CsvFormat.formatValue(row[index]);
          }
        }
        writer.write(String.join(",", fields) + '\n');
        previousRow = row;
        if (++rowCount % ROWS_PER_YIELD == 0) {
          // Virtual threads are not preempted, and a fast client's writes never block.
          Thread.yield();
        }
      }
    } catch (ServingException e) {
      throw new IOException("cannot read the remaining rows", e);
    }
    writer.flush();
  }
}
