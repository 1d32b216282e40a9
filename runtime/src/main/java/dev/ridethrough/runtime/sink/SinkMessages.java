package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.LegacyMessage;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.ApiJson;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** The key and the headers of a sink's messages. */
final class SinkMessages {
  private static final String JOB_HEADER = "job";
  private static final String QUERY_ID_HEADER = "query_id";

  private static final String VERSION_FIELD = "version";
  private static final String WINDOW_END_FIELD = "window_end";

  private SinkMessages() {}

  /** The key sends all versions of a window to one partition, which keeps their order. */
  static ProducerRecord<byte[], byte[]> createMessage(
      String topic, ServedResult result, byte[] value) {
    QueryHandle query = result.query();
    String key =
        query.getQuery().name()
            + "/"
            + Instant.ofEpochMilli(result.getWindowStartMillis())
            + (query.getQuery().window().isCumulative()
                ? "/" + Instant.ofEpochMilli(result.version().windowEndMillis())
                : "");
    return new ProducerRecord<>(
        topic, null, System.currentTimeMillis(), key.getBytes(UTF_8), value, listHeaders(query));
  }

  /** A row's headers also name its version, because a deletion has no value. */
  static List<Header> listRowHeaders(ServedResult result) {
    List<Header> headers = new ArrayList<>(listHeaders(result.query()));
    headers.add(createHeader(VERSION_FIELD, result.version().version()));
    headers.add(
        createHeader(WINDOW_END_FIELD, Instant.ofEpochMilli(result.version().windowEndMillis())));
    return headers;
  }

  /** Returns null unless the job {@code jobId} has written {@code message}. */
  static @Nullable SinkPosition findPosition(ConsumerRecord<byte[], byte[]> message, UUID jobId) {
    Map<String, String> headers = readHeaders(message);
    String queryId = headers.getOrDefault(QUERY_ID_HEADER, "");
    String prefix = jobId + "/";
    boolean isRow = headers.containsKey(VERSION_FIELD);
    if (!queryId.startsWith(prefix) || (!isRow && message.value() == null)) {
      return null;
    }
    Map<String, String> fields = isRow ? headers : readLeadingFields(message.value());
    return new SinkPosition(
        Long.parseLong(fields.getOrDefault(VERSION_FIELD, "")),
        Integer.parseInt(queryId.substring(prefix.length())),
        Instant.parse(fields.getOrDefault(WINDOW_END_FIELD, "")).toEpochMilli());
  }

  /**
   * Returns null unless {@code message} is a version of the query up to {@code position}, from a
   * release that wrote no headers. Other writers of the topic may have any key and value.
   */
  static @Nullable LegacyMessage parseLegacyMessage(
      ConsumerRecord<byte[], byte[]> message, String queryName, SinkPosition position) {
    if (message.key() == null
        || message.value() == null
        || !new String(message.key(), UTF_8).startsWith(queryName + "/")) {
      return null;
    }
    try {
      Map<String, String> fields = readLeadingFields(message.value());
      SinkPosition messagePosition =
          new SinkPosition(
              Long.parseLong(fields.getOrDefault(VERSION_FIELD, "")),
              position.queryIndex(),
              Instant.parse(fields.getOrDefault(WINDOW_END_FIELD, "")).toEpochMilli());
      if (messagePosition.isAfter(position)) {
        return null;
      }
      ResultStatus status =
          ResultStatus.valueOf(fields.getOrDefault("status", "").toUpperCase(Locale.ROOT));
      return new LegacyMessage(
          messagePosition,
          status,
          // 0.1.0 has no such field, and no lateness.
          status == ResultStatus.EXACT && !"false".equals(fields.get("final")),
          Instant.parse(fields.getOrDefault("closed_at", "")).toEpochMilli(),
          message.timestamp());
    } catch (JacksonException | DateTimeParseException | IllegalArgumentException _) {
      return null;
    }
  }

  /** Returns null unless {@code message} is a row, and no deletion, of a job of that name. */
  static @Nullable Long findRowWindowEnd(ConsumerRecord<byte[], byte[]> message, String jobName) {
    Map<String, String> headers = readHeaders(message);
    return message.key() != null
            && message.value() != null
            && jobName.equals(headers.get(JOB_HEADER))
            && headers.get(WINDOW_END_FIELD) instanceof String end
        ? Instant.parse(end).toEpochMilli()
        : null;
  }

  private static Map<String, String> readHeaders(ConsumerRecord<byte[], byte[]> message) {
    Map<String, String> headers = new HashMap<>();
    for (Header header : message.headers()) {
      if (header.value() != null) {
        headers.put(header.key(), new String(header.value(), UTF_8));
      }
    }
    return headers;
  }

  private static List<Header> listHeaders(QueryHandle query) {
    return List.of(
        createHeader(JOB_HEADER, query.plan().name()),
        createHeader(QUERY_ID_HEADER, query.formatId()));
  }

  private static Header createHeader(String name, Object value) {
    return new RecordHeader(name, value.toString().getBytes(UTF_8));
  }

  /** Reads the scalar fields, which precede the groups. */
  private static Map<String, String> readLeadingFields(byte[] json) {
    Map<String, String> fields = new HashMap<>();
    try (JsonParser parser = ApiJson.MAPPER.createParser(json)) {
      parser.nextToken();
      while (parser.nextName() instanceof String name && parser.nextToken().isScalarValue()) {
        fields.put(name, parser.getString());
      }
    }
    return fields;
  }
}
