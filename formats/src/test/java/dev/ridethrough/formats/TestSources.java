package dev.ridethrough.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.PaneLayout;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A source with a column of every type, and views of the batches parsed for it. */
final class TestSources {
  static final long TIME_MILLIS = 1_800_000_000_000L;
  static final String HEADER = "id,ts,count,price,name,flag\n";
  static final InputSchema SCHEMA = createSchema(TextFormat.DEFAULT);

  private TestSources() {}

  static InputSchema createSchema(TextFormat format) {
    List<Column> columns =
        List.of(
            new Column("id", ColumnType.of(Kind.BIGINT)),
            new Column("ts", ColumnType.of(Kind.TIMESTAMP)),
            new Column("count", ColumnType.of(Kind.INT)),
            new Column("price", new ColumnType(Kind.DECIMAL, 10, 2)),
            new Column("name", ColumnType.of(Kind.VARCHAR)),
            new Column("flag", ColumnType.of(Kind.BOOLEAN)));
    SourcePlan source = new SourcePlan("events", columns, 0, 1, 0, 10_000, 1 << 30, format, null);
    return createSchema(source, 2, 10_000, List.of());
  }

  /** Returns the schema of a job without updates, whose queries read only the summed columns. */
  static InputSchema createSchema(
      SourcePlan source, int parserVersion, long paneMillis, List<Integer> summedColumns) {
    var rules =
        new EpochRules(
            0,
            parserVersion,
            Set.copyOf(summedColumns),
            List.of(),
            source.textFormat().roundedColumns(),
            PaneLayout.fromQueries(paneMillis, List.of()),
            false);
    return new InputSchema(source, source.columns().size(), List.of(rules));
  }

  static RowBatch parseBody(InputFormat format, String body) {
    return BatchParser.parseBatch(format, body.getBytes(UTF_8), SCHEMA);
  }

  /** Returns the stored values of the rows that are not rejected. */
  static List<List<Object>> listValidRows(RowBatch batch) {
    return IntStream.range(0, batch.getRowCount())
        .filter(row -> !batch.isRejected(row))
        .mapToObj(
            row ->
                IntStream.range(0, batch.getColumnCount())
                    .mapToObj(column -> batch.getColumn(column).getValue(row))
                    .toList())
        .toList();
  }

  static List<Integer> listRejectedIndexes(RowBatch batch) {
    return batch.listRejections().stream().map(Rejection::index).toList();
  }

  static byte[] readArrowFixture(String name) {
    try (InputStream input = TestSources.class.getResourceAsStream("/arrow/" + name + ".arrows")) {
      return input.readAllBytes();
    } catch (IOException cause) {
      throw new UncheckedIOException(cause);
    }
  }
}
