package dev.ridethrough.sql;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.SinkFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads {@code results.kafka}. */
final class SinkSection {
  private SinkSection() {}

  static KafkaEndpoint readEndpoint(
      DefinitionValue section, JobInputs inputs, List<QueryPlan> queries) {
    section.checkKeys("topic", "topics", "bootstrap_servers", "format");
    String servers = section.findChild("bootstrap_servers").map(Settings::readServers).orElse(null);
    KafkaEndpoint sink =
        section.findChild("topics").isEmpty()
            ? new KafkaEndpoint(Settings.readTopicName(section.getChild("topic")), servers)
            : KafkaEndpoint.ofQueryTopics(readQueryTopics(section, queries), servers);
    checkInput(section, sink, inputs.source().kafka(), "the source");
    inputs.tables().stream()
        .filter(table -> !table.removed())
        .forEach(
            table ->
                checkInput(section, sink, table.kafka(), "the input of table " + table.name()));
    return sink;
  }

  static SinkFormat readFormat(DefinitionValue section) {
    return section
        .findChild("format")
        .map(value -> Settings.readChoice(value, SinkFormat.values()))
        .orElse(SinkFormat.WINDOWS);
  }

  /**
   * Adds the topics of {@code removedNames}, since those queries still publish their last windows.
   */
  static @Nullable KafkaEndpoint retainTopics(
      @Nullable KafkaEndpoint current, @Nullable KafkaEndpoint updated, List<String> removedNames) {
    if (current == null
        || updated == null
        || updated.queryTopics() == null
        || !Objects.equals(current.bootstrapServers(), updated.bootstrapServers())) {
      return updated;
    }
    SortedMap<String, String> topicsByQuery = new TreeMap<>(updated.queryTopics());
    removedNames.forEach(name -> topicsByQuery.computeIfAbsent(name, current::findTopic));
    return KafkaEndpoint.ofQueryTopics(topicsByQuery, updated.bootstrapServers());
  }

  private static SortedMap<String, String> readQueryTopics(
      DefinitionValue section, List<QueryPlan> queries) {
    List<String> queryNames = queries.stream().map(QueryPlan::name).toList();
    SortedMap<String, String> topicsByQuery = new TreeMap<>();
    section
        .findChild("topic")
        .map(Settings::readTopicName)
        .ifPresent(topic -> queryNames.forEach(name -> topicsByQuery.put(name, topic)));
    DefinitionValue topics =
        section.getChild("topics").checkKeys(queryNames.toArray(String[]::new));
    topics
        .readEntries()
        .forEach((name, topic) -> topicsByQuery.put(name, Settings.readTopicName(topic)));
    if (topicsByQuery.isEmpty()) {
      throw topics.createError("name at least one query and its topic");
    }
    return topicsByQuery;
  }

  private static void checkInput(
      DefinitionValue section, KafkaEndpoint sink, @Nullable KafkaEndpoint input, String role) {
    if (input != null && sink.sharesTopic(input)) {
      throw section.createError("the topic '%s' is also %s".formatted(input.topic(), role));
    }
  }
}
