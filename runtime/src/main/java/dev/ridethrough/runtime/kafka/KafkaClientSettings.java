package dev.ridethrough.runtime.kafka;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Builds Kafka client properties with timeouts that detect a silent broker within a second. The
 * connection properties override those timeouts, but not the settings that durability depends on.
 * See {@code journal/kafka-log.md}.
 */
public final class KafkaClientSettings {
  private static final Pattern UTF_8_BYTE_ORDER_MARK = Pattern.compile("^\\xEF\\xBB\\xBF");
  private static final Pattern SECRET_ASSIGNMENT =
      Pattern.compile(
          "(password|passphrase|secret|jaas\\.config|user\\.info|auth\\.token|keystore\\.key)\\s*=");
  private static final String REQUEST_TIMEOUT_KEY = "request.timeout.ms";
  private static final String API_TIMEOUT_KEY = "default.api.timeout.ms";
  private static final String DELIVERY_TIMEOUT_KEY = "delivery.timeout.ms";
  private static final long MIN_DISTANT_API_TIMEOUT_MILLIS = 10_000;
  private static final long KAFKA_LINGER_MILLIS = 5;

  private static final Map<String, Object> FAILOVER_PROPERTIES =
      Map.of(
          "request.timeout.ms", 1000,
          "socket.connection.setup.timeout.ms", 500,
          "socket.connection.setup.timeout.max.ms", 1000,
          "retry.backoff.ms", 50,
          "retry.backoff.max.ms", 100,
          // If a client reconnects to a frozen leader before its metadata request is due again,
          // that request waits for this connection, so the client never learns of the new leader.
          "reconnect.backoff.ms", 200,
          "reconnect.backoff.max.ms", 500,
          // With older metadata, a client sends to a frozen broker that has already been replaced.
          "metadata.max.age.ms", 500);

  /** A size of -1 leaves socket buffers to the kernel's autotuning. */
  private static final Map<String, Object> RESOURCE_PROPERTIES =
      Map.of(
          "send.buffer.bytes",
          -1,
          "receive.buffer.bytes",
          -1,
          "enable.metrics.push",
          false,
          "metric.reporters",
          "");

  private final Map<String, ?> connectionProperties;

  /** Takes {@code bootstrap.servers} and any security properties. */
  public KafkaClientSettings(Map<String, ?> connectionProperties) {
    this.connectionProperties = Map.copyOf(connectionProperties);
  }

  public static KafkaClientSettings fromConnection(
      String bootstrapServers, @Nullable Path kafkaConfigFile) {
    Map<String, Object> properties = new HashMap<>();
    if (kafkaConfigFile != null) {
      properties.putAll(readProperties(kafkaConfigFile));
    }
    properties.put("bootstrap.servers", bootstrapServers);
    return new KafkaClientSettings(properties);
  }

  /**
   * Returns settings for a cluster that may be distant: a request takes up to {@code
   * minRequestTimeout} and a call at least 10 s, unless the connection properties allow more.
   */
  public KafkaClientSettings raiseTimeouts(Duration minRequestTimeout) {
    Map<String, Object> properties = new HashMap<>(connectionProperties);
    long timeoutMillis = minRequestTimeout.toMillis();
    raiseProperty(properties, REQUEST_TIMEOUT_KEY, timeoutMillis);
    raiseProperty(properties, "socket.connection.setup.timeout.max.ms", timeoutMillis);
    raiseProperty(properties, API_TIMEOUT_KEY, MIN_DISTANT_API_TIMEOUT_MILLIS);
    return new KafkaClientSettings(properties);
  }

  /**
   * Returns settings with one bootstrap server that has responded as a Kafka broker, or throws
   * {@link KafkaException}. A client for servers from a job file needs these.
   */
  public KafkaClientSettings selectVerifiedServer() {
    Map<String, Object> properties = new HashMap<>(connectionProperties);
    properties.put("bootstrap.servers", ProtocolProbe.findServer(createAdminProperties()));
    Object maxSetupTimeout = properties.get("socket.connection.setup.timeout.max.ms");
    if (usesSasl() && maxSetupTimeout != null) {
      // It covers the handshakes, and a new client's call would expire before it has doubled.
      properties.putIfAbsent("socket.connection.setup.timeout.ms", maxSetupTimeout);
    }
    return new KafkaClientSettings(properties);
  }

  public boolean usesSasl() {
    return String.valueOf(connectionProperties.get("security.protocol"))
        .strip()
        .toUpperCase(Locale.ROOT)
        .startsWith("SASL_");
  }

  /** Returns settings for each of the bootstrap servers alone. */
  public List<KafkaClientSettings> splitByServer() {
    return Stream.of(String.valueOf(connectionProperties.get("bootstrap.servers")).split(","))
        .map(
            server -> {
              Map<String, Object> properties = new HashMap<>(connectionProperties);
              properties.put("bootstrap.servers", server.strip());
              return new KafkaClientSettings(properties);
            })
        .toList();
  }

  public Duration getRequestTimeout() {
    return Duration.ofMillis(getNumber(mergeProperties(Map.of()), REQUEST_TIMEOUT_KEY, 0));
  }

  public Map<String, Object> createAdminProperties() {
    return mergeProperties(Map.of());
  }

  public Map<String, Object> createProducerProperties() {
    return createProducerProperties(Map.of());
  }

  /** The connection properties override {@code tuningProperties}. */
  public Map<String, Object> createProducerProperties(Map<String, Object> tuningProperties) {
    Map<String, Object> properties = mergeProperties(tuningProperties);
    properties.put("acks", "all");
    properties.put("enable.idempotence", true);
    // A broker accepts any first sequence number, so a second request could overtake the first.
    properties.put("max.in.flight.requests.per.connection", 1);
    // A sink's versions of one window keep their order only within one partition.
    properties.remove("partitioner.class");
    properties.remove("partitioner.ignore.keys");
    properties.put("key.serializer", ByteArraySerializer.class);
    properties.put("value.serializer", ByteArraySerializer.class);
    return properties;
  }

  /** Returns the properties of a consumer that assigns partitions itself and commits nothing. */
  public Map<String, Object> createConsumerProperties() {
    return createConsumerProperties(Map.of("fetch.max.wait.ms", 100));
  }

  Map<String, Object> createConsumerProperties(Map<String, Object> tuningProperties) {
    Map<String, Object> properties = mergeProperties(tuningProperties);
    properties.remove("group.id");
    properties.put("enable.auto.commit", false);
    properties.put("allow.auto.create.topics", false);
    properties.put("auto.offset.reset", "earliest");
    properties.put("key.deserializer", ByteArrayDeserializer.class);
    properties.put("value.deserializer", ByteArrayDeserializer.class);
    return properties;
  }

  private Map<String, Object> mergeProperties(Map<String, Object> tuningProperties) {
    Map<String, Object> properties = new HashMap<>(FAILOVER_PROPERTIES);
    properties.putAll(RESOURCE_PROPERTIES);
    properties.putAll(tuningProperties);
    properties.putAll(connectionProperties);
    // Kafka refuses to create a client whose overall timeout is below its request timeout.
    long requestTimeoutMillis = getNumber(properties, REQUEST_TIMEOUT_KEY, 0);
    if (properties.containsKey(API_TIMEOUT_KEY)) {
      raiseProperty(properties, API_TIMEOUT_KEY, requestTimeoutMillis);
    }
    if (properties.containsKey(DELIVERY_TIMEOUT_KEY)) {
      long lingerMillis = getNumber(properties, "linger.ms", KAFKA_LINGER_MILLIS);
      raiseProperty(properties, DELIVERY_TIMEOUT_KEY, requestTimeoutMillis + lingerMillis);
    }
    return properties;
  }

  public static void raiseProperty(Map<String, Object> properties, String key, long minValue) {
    long value = Math.max(getNumber(properties, key, 0), minValue);
    properties.put(key, (int) Math.min(value, Integer.MAX_VALUE));
  }

  private static long getNumber(Map<String, Object> properties, String key, long defaultValue) {
    return (Long)
        ConfigDef.parseType(key, properties.getOrDefault(key, defaultValue), ConfigDef.Type.LONG);
  }

  static Map<String, Object> readProperties(Path file) {
    return readProperties("kafka-config", file);
  }

  static Map<String, Object> readProperties(String optionName, Path file) {
    try {
      Properties parsed = new Properties();
      String text = Files.readString(file, StandardCharsets.ISO_8859_1);
      parsed.load(new StringReader(UTF_8_BYTE_ORDER_MARK.matcher(text).replaceFirst("")));
      Map<String, Object> properties = Utils.propsToMap(parsed);
      checkProperties(properties);
      return properties;
    } catch (IOException e) {
      throw new ConfigurationException(
          "%s=%s cannot be read: %s".formatted(optionName, file, e), e);
    } catch (ConfigException e) {
      throw new ConfigurationException("%s=%s: %s".formatted(optionName, file, e.getMessage()), e);
    }
  }

  /** Clients are created later and repeatedly, when a bad property would only cause retries. */
  private static void checkProperties(Map<String, Object> fileProperties) {
    if (fileProperties.keySet().stream().anyMatch(key -> key.contains("\0"))) {
      throw new ConfigException("a key has a NUL character; save the file as ASCII, not as UTF-16");
    }
    fileProperties.forEach(KafkaClientSettings::checkJoinedLines);
    if (fileProperties.containsKey("transactional.id")) {
      throw new ConfigException(
          "transactional.id must not be set, because each writer has its own");
    }
    if (fileProperties.get(SaslConfigs.SASL_JAAS_CONFIG) instanceof String text
        && !text.isBlank()) {
      checkJaasConfig(text);
    }
    Map<String, Object> properties = new HashMap<>(fileProperties);
    // The configuration classes require an address, but do not resolve it.
    properties.putIfAbsent("bootstrap.servers", "unused.invalid:1");
    KafkaClientSettings settings = new KafkaClientSettings(properties);
    ProducerConfig _ = new ProducerConfig(settings.createProducerProperties());
    ConsumerConfig _ = new ConsumerConfig(settings.createConsumerProperties());
  }

  /** Kafka's errors quote every value that is not of a secret property. */
  private static void checkJoinedLines(String key, Object value) {
    if (SECRET_ASSIGNMENT.matcher(value.toString()).find()
        && !SECRET_ASSIGNMENT.matcher(key + "=").find()) {
      throw new ConfigException(
          "the value of %s contains a secret property; put each property on its own line"
              .formatted(key));
    }
  }

  /** Drops Kafka's own error, which quotes parts of the text and so of the password. */
  private static void checkJaasConfig(String text) {
    try {
      JaasContext _ =
          JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(text)));
    } catch (IllegalArgumentException | KafkaException _) {
      throw new ConfigException(
          "sasl.jaas.config is invalid; expected one permitted login module as MODULE required"
              + " KEY=\"VALUE\" ...; with a quote in a value written as \\\\\"");
    }
  }
}
