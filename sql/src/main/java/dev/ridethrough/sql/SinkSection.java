package dev.ridethrough.sql;

import dev.ridethrough.core.plan.JobPlan;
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
   * Returns {@code target} with the topics of {@code removedNames}, since those queries still
   * publish their last windows. Refuses another format for a topic that the job already writes.
   */
  static JobPlan retainTopics(
      DefinitionValue file, JobPlan current, JobPlan target, List<String> removedNames) {
    KafkaEndpoint running = current.resultSink();
    KafkaEndpoint updated = target.resultSink();
    if (running == null) {
      return target;
    }
    SortedMap<String, String> topicsByQuery = new TreeMap<>();
    removedNames.forEach(name -> topicsByQuery.computeIfAbsent(name, running::findTopic));
    if (updated == null) {
      // A file that drops the single topic of all queries ends the sink on purpose.
      return running.queryTopics() == null || topicsByQuery.isEmpty()
          ? target
          : target.withSink(
              KafkaEndpoint.ofQueryTopics(topicsByQuery, running.bootstrapServers()),
              current.sinkFormat());
    }
    KafkaEndpoint sink = updated;
    if (updated.queryTopics() != null
        && Objects.equals(running.bootstrapServers(), updated.bootstrapServers())) {
      topicsByQuery.putAll(updated.queryTopics());
      sink = KafkaEndpoint.ofQueryTopics(topicsByQuery, updated.bootstrapServers());
    }
    for (String name : current.listCurrentQueryNames()) {
      if (removedNames.contains(name)
          && running.findTopic(name) != null
          && sink.findTopic(name) == null) {
        throw file.getChild("results")
            .getChild("kafka")
            .createError(
                ("the removed query %s still writes its last windows to the current"
                     + " bootstrap_servers; change those in a later update, or use --discard %1$s"
                     + " (?discard=%1$s)")
                    .formatted(name));
      }
    }
    if (sink.sharesTopic(running) && target.sinkFormat() != current.sinkFormat()) {
      String format = Settings.formatChoice(current.sinkFormat());
      throw file.getChild("results")
          .getChild("kafka")
          .createError(
              updated.sharesTopic(running)
                  ? "the topic has messages with format=%s; another format needs another topic"
                      .formatted(format)
                  : ("the removed queries %s still write to their topics, with format=%s; keep that"
                          + " format, or delete their results with --discard (?discard=)")
                      .formatted(
                          removedNames.stream().filter(topicsByQuery::containsKey).toList(),
                          format));
    }
    return target.withSink(sink, target.sinkFormat());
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
