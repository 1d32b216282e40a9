package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.time.ZoneSnapshot;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.runtime.result.ResultJsonWriter;
import dev.ridethrough.runtime.result.RowLayout;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.SerializedString;

/**
 * Renders a final version as one message for each row, and deletes none. A timestamp is the local
 * time of the query, as Flink's {@code json} format writes a {@code TIMESTAMP}.
 */
record FinalRowRenderer(Function<ServedResult, IntFunction<byte[]>> recordSourceFactory)
    implements MessageRenderer {
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-MM-dd HH:mm:ss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 3, true)
          .toFormatter(Locale.ROOT);

  @Override
  public void renderMessages(
      SinkSubscription.Write write,
      int maxValueBytes,
      Consumer<ProducerRecord<byte[], byte[]>> sender) {
    ServedResult result = write.result();
    RowLayout layout = RowLayout.fromQuery(result.query());
    SerializedString[] names = ResultJsonWriter.encodeNames(layout.columns());
    List<Header> headers = SinkMessages.listRowHeaders(result);
    ZoneSnapshot zone = result.query().getQuery().window().getTimeZone();
    KeyedRows rows = new KeyedRows(layout, result, recordSourceFactory.apply(result));
    try (ResultJsonWriter writer = new ResultJsonWriter(result)) {
      for (; rows.hasRow(); rows.advanceRow()) {
        List<@Nullable Object> values = new ArrayList<>(rows.getValues());
        values.replaceAll(value -> value instanceof Instant time ? formatTime(time, zone) : value);
        byte[] key = writer.writeRowKey(rows.getKey(), rows.getRowIndex()).takeBytes();
        byte[] value = writer.writeObject(names, values).takeBytes();
        sender.accept(
            new ProducerRecord<>(
                write.topic(), null, System.currentTimeMillis(), key, value, headers));
      }
    }
  }

  private static String formatTime(Instant time, @Nullable ZoneSnapshot zone) {
    return TIMESTAMP_FORMAT.format(
        time.atOffset(zone == null ? ZoneOffset.UTC : zone.rules().getOffset(time)));
  }
}
