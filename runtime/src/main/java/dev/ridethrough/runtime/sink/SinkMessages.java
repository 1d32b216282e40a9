package dev.ridethrough.runtime.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.ApiJson;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** The key and the headers of a sink's messages. */
final class SinkMessages {
  private static final String JOB_HEADER = "job";
  private static final String QUERY_ID_HEADER = "query_id";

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
    var message =
        new ProducerRecord<>(topic, null, System.currentTimeMillis(), key.getBytes(UTF_8), value);
    message.headers().add(JOB_HEADER, query.plan().name().getBytes(UTF_8));
    message.headers().add(QUERY_ID_HEADER, query.formatId().getBytes(UTF_8));
    return message;
  }

  /** Returns null unless the job {@code jobId} has written {@code message}. */
  static @Nullable SinkPosition findPosition(ConsumerRecord<byte[], byte[]> message, UUID jobId) {
    Header header = message.headers().lastHeader(QUERY_ID_HEADER);
    String queryId =
        header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
    String prefix = jobId + "/";
    if (!queryId.startsWith(prefix) || message.value() == null) {
      return null;
    }
    Map<String, String> fields = readLeadingFields(message.value());
    return new SinkPosition(
        Long.parseLong(fields.getOrDefault("version", "")),
        Integer.parseInt(queryId.substring(prefix.length())),
        Instant.parse(fields.getOrDefault("window_end", "")).toEpochMilli());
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
