package dev.ridethrough.formats;

import dev.ridethrough.core.plan.SourcePlan;
import java.util.Objects;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A JSON object that has its records in an array under {@code source.json_records_key}. */
public final class JsonEnvelope {
  private JsonEnvelope() {}

  /**
   * Consumes the object that {@code parser} has started, and skips its other keys. {@code
   * arrayReader} is called at the start of the array, and must advance to its end.
   */
  public static void readRecords(JsonParser parser, SourcePlan source, Runnable arrayReader) {
    String recordsKey = Objects.requireNonNull(source.textFormat().recordsKey());
    ColumnNames columns = new ColumnNames(source);
    int arrayCount = 0;
    while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
      String key = parser.currentName();
      boolean hasRecords = key.equals(recordsKey);
      if (!hasRecords
          && (columns.findColumn(key) != ColumnNames.UNDECLARED || columns.isParentPath(key))) {
        throw new MalformedBatchException(
            "the key %s is a column, but is outside the records in %s; move it into each record"
                .formatted(Utf8.quoteText(key), Utf8.quoteText(recordsKey)));
      }
      if (parser.nextToken() == JsonToken.START_ARRAY && hasRecords) {
        arrayCount++;
        arrayReader.run();
      } else {
        parser.skipChildren();
      }
    }
    if (arrayCount != 1) {
      throw new MalformedBatchException(
          "the JSON object has %d arrays under %s=%s, and needs 1"
              .formatted(
                  arrayCount,
                  source.formatSetting("json_records_key"),
                  Utf8.quoteText(recordsKey)));
    }
  }
}
