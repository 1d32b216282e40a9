package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The request body formats of the ingest endpoint. */
public enum BatchFormat {
  ARROW("application/vnd.apache.arrow.stream"),
  CSV("text/csv"),
  NDJSON("application/x-ndjson"),
  JSON("application/json");

  private static final String[] CSV_PREFIXES = {"", ",", ",", ",", ","};
  private static final String[] JSON_PREFIXES = {
    "{\"meter_id\":", ",\"feeder_id\":", ",\"district_id\":", ",\"ts\":", ",\"energy_wh\":"
  };

  private final String contentType;

  BatchFormat(String contentType) {
    this.contentType = contentType;
  }

  public String getContentType() {
    return contentType;
  }

  public byte[] encodeBatch(ReadingBatch batch, boolean stringIds) {
    return switch (this) {
      case ARROW -> ArrowEncoder.encodeBatch(batch, stringIds);
      case CSV ->
          encodeText(batch, stringIds, "meter_id,feeder_id,district_id,ts,energy_wh\n", "\n", "\n");
      case NDJSON -> encodeText(batch, stringIds, "", "\n", "\n");
      case JSON -> encodeText(batch, stringIds, "[", ",", "]");
    };
  }

  private byte[] encodeText(
      ReadingBatch batch, boolean stringIds, String header, String separator, String trailer) {
    String[] prefixes = this == CSV ? CSV_PREFIXES : JSON_PREFIXES;
    String rowSuffix = this == CSV ? "" : "}";
    StringBuilder text =
        new StringBuilder(batch.rowCount * (this == CSV ? 50 : 110)).append(header);
    for (int row = 0; row < batch.rowCount; row++) {
      text.append(row == 0 ? "" : separator).append(prefixes[0]);
      if (stringIds) {
        text.append('"').append(Population.formatMeterId(batch.meterIds[row])).append('"');
      } else {
        text.append(batch.meterIds[row]);
      }
      text.append(prefixes[1]).append(batch.feederIds[row]);
      text.append(prefixes[2]).append(batch.districtIds[row]);
      text.append(prefixes[3]).append(batch.timesMillis[row]);
      text.append(prefixes[4]).append(batch.energiesWh[row]).append(rowSuffix);
    }
    return text.append(trailer).toString().getBytes(UTF_8);
  }
}
