package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/** The request body formats of the ingest endpoint. */
public enum BatchFormat {
  ARROW("application/vnd.apache.arrow.stream"),
  CSV("text/csv"),
  NDJSON("application/x-ndjson"),
  JSON("application/json");

  private final String contentType;

  BatchFormat(String contentType) {
    this.contentType = contentType;
  }

  public String getContentType() {
    return contentType;
  }

  public byte[] encodeBatch(ReadingBatch batch, ReadingSchema schema) {
    List<ReadingColumn> columns = schema.listColumns();
    return switch (this) {
      case ARROW -> ArrowEncoder.encodeBatch(batch, columns);
      case CSV -> {
        String header = String.join(",", columns.stream().map(ReadingColumn::name).toList());
        yield encodeText(batch, columns, header + "\n", "\n", "\n");
      }
      case NDJSON -> encodeText(batch, columns, "", "\n", "\n");
      case JSON -> encodeText(batch, columns, "[", ",", "]");
    };
  }

  private byte[] encodeText(
      ReadingBatch batch,
      List<ReadingColumn> columns,
      String header,
      String separator,
      String trailer) {
    String[] prefixes = new String[columns.size()];
    for (int index = 0; index < prefixes.length; index++) {
      String start = index > 0 ? "," : this == CSV ? "" : "{";
      prefixes[index] = this == CSV ? start : start + '"' + columns.get(index).name() + "\":";
    }
    long[][] values =
        columns.stream().map(column -> column.values().getValues(batch)).toArray(long[][]::new);
    StringBuilder text =
        new StringBuilder(batch.rowCount * prefixes.length * (this == CSV ? 10 : 22))
            .append(header);
    for (int row = 0; row < batch.rowCount; row++) {
      text.append(row == 0 ? "" : separator);
      for (int index = 0; index < prefixes.length; index++) {
        columns.get(index).appendText(values[index][row], text.append(prefixes[index]));
      }
      text.append(this == CSV ? "" : "}");
    }
    return text.append(trailer).toString().getBytes(UTF_8);
  }
}
