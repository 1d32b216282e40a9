package dev.ridethrough.sql;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Translates the WITH clause of a table from Flink's connector options to job file keys. */
record ScriptConnector(ScriptTable table, List<String> warnings) {
  private static final Set<String> KAFKA_CONNECTORS = Set.of("kafka", "upsert-kafka");
  private static final Set<String> SERVED_CONNECTORS = Set.of("print", "blackhole");

  private static final Map<String, String> KAFKA_KEYS =
      Map.of(
          "topic", "topic",
          "properties.bootstrap.servers", "bootstrap_servers",
          "avro-confluent.url", "schema_registry",
          "avro-confluent.schema-registry.url", "schema_registry",
          "avro-confluent.subject", "subject");

  /** Options that change no result here. */
  private static final Pattern IGNORED_KEY =
      Pattern.compile(
          "properties\\.(group\\.id|auto\\.offset\\.reset|enable\\.auto\\.commit|client\\.id"
              + "|transaction\\.timeout\\.ms)|json\\..*|key\\.(format|fields|json\\..*)"
              + "|scan\\.(topic-partition-discovery\\.interval|parallelism|watermark\\..*)");

  private static final Pattern CLIENT_KEY =
      Pattern.compile("(key\\.)?(properties|avro-confluent)\\..*");

  /** Returns whether the table is a Kafka topic, and refuses a connector that has no equivalent. */
  boolean isKafka(boolean isSink) {
    ScriptOption connector = table.findOption("connector").orElse(null);
    if (connector == null || (isSink && SERVED_CONNECTORS.contains(connector.value()))) {
      return false;
    }
    if (!KAFKA_CONNECTORS.contains(connector.value())) {
      throw connector.createError(
          isSink
              ? "omit the connector, and read the results over HTTP or PostgreSQL"
              : "use 'kafka', or omit the connector and send the rows over HTTP or with the CLI");
    }
    return true;
  }

  /** {@code section} is the source or a table. */
  void putOptions(ScriptValue section) {
    boolean isKafka = isKafka(false);
    for (ScriptOption option : table.getOptions()) {
      String key = option.key().replaceFirst("^value\\.", "");
      if (key.equals("connector") || key.endsWith(".timestamp-millis")) {
        continue;
      }
      if (isKafka && KAFKA_KEYS.get(key) instanceof String kafkaKey) {
        section.putPath("kafka." + kafkaKey, option.value(), option.lineNumber());
      } else if (isKafka && key.matches("scan\\.(startup|bounded)\\.mode")) {
        putPosition(section, option);
      } else if (key.equals("format")) {
        checkFormat(option);
      } else if (IGNORED_KEY.matcher(key).matches()
          || (key.equals("fields-include") && option.value().equalsIgnoreCase("ALL"))) {
        warnings.add(option.formatIgnoredWarning());
      } else if (CLIENT_KEY.matcher(key).matches()) {
        throw createClientOptionError(option);
      } else {
        section.putPath(option.key(), option.value(), option.lineNumber());
      }
    }
  }

  /** {@code sink} is {@code results.kafka}, which all Kafka tables that queries write share. */
  void putSinkOptions(ScriptValue sink, String queryName) {
    ScriptOption topic =
        table
            .findOption("topic")
            .orElseThrow(() -> table.createError("the option 'topic' is missing"));
    ScriptOption servers = table.findOption("properties.bootstrap.servers").orElse(null);
    if (sink.findChild("topics").isEmpty() && servers != null) {
      sink.putText("bootstrap_servers", servers.value(), servers.lineNumber());
    } else if (!sink.findChild("bootstrap_servers")
        .map(DefinitionValue::readText)
        .equals(Optional.ofNullable(servers).map(ScriptOption::value))) {
      throw table.createError(
          "all Kafka tables that a job writes need the same 'properties.bootstrap.servers'");
    }
    sink.openSection("topics", topic.lineNumber())
        .putText(queryName, topic.value(), topic.lineNumber());
    for (ScriptOption option : table.getOptions()) {
      String key = option.key().replaceFirst("^value\\.", "");
      if (key.matches("(key\\.)?format")) {
        if (!option.value().equals("json")) {
          throw option.createError("results are written as 'json'");
        }
      } else if (IGNORED_KEY.matcher(key).matches()
          || key.matches("(sink|scan)\\..*|fields-include")) {
        warnings.add(option.formatIgnoredWarning());
      } else if (!key.matches("connector|topic|properties\\.bootstrap\\.servers")) {
        throw CLIENT_KEY.matcher(key).matches()
            ? createClientOptionError(option)
            : option.createError("remove it");
      }
    }
  }

  /** The value may be a password, and every client with the ingest token can read the script. */
  private static JobFileException createClientOptionError(ScriptOption option) {
    return new JobFileException(
        SqlErrorCode.NOT_SUPPORTED,
        option.lineNumber(),
        "'%s' is not supported in a script; put it in the gateways' --external-kafka-config file"
            .formatted(option.key()));
  }

  private static void checkFormat(ScriptOption option) {
    if (!option.value().equals("json") && !option.value().equals("avro-confluent")) {
      throw option.createError("use 'json' or 'avro-confluent'");
    }
  }

  private void putPosition(ScriptValue section, ScriptOption mode) {
    String position =
        switch (mode.value()) {
          case "earliest-offset" -> "earliest";
          case "latest-offset" -> "latest";
          case "timestamp" -> readTime(mode);
          case "unbounded" -> "";
          default ->
              throw mode.createError(
                  "a job keeps its own offsets, so use 'earliest-offset', 'latest-offset' or"
                      + " 'timestamp'");
        };
    if (!position.isEmpty()) {
      section.putPath(
          mode.key().contains("startup") ? "kafka.start" : "kafka.end",
          position,
          mode.lineNumber());
    }
  }

  private String readTime(ScriptOption mode) {
    String key = mode.key().replace(".mode", ".timestamp-millis");
    return table
        .findOption(key)
        .filter(option -> option.value().matches("\\d{1,14}"))
        .map(option -> Instant.ofEpochMilli(Long.parseLong(option.value())).toString())
        .orElseThrow(() -> table.createError("'%s' must be epoch milliseconds".formatted(key)));
  }
}
