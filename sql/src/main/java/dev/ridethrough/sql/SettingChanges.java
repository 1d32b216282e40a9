package dev.ridethrough.sql;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lists the settings that differ between two plans of a job. */
final class SettingChanges {
  private static final String DEFAULT_TEXT = "its default";

  private final JobPlan current;
  private final JobPlan target;
  private final List<JobChange> changes = new ArrayList<>();

  private SettingChanges(JobPlan current, JobPlan target) {
    this.current = current;
    this.target = target;
  }

  static List<JobChange> listChanges(JobPlan current, JobPlan target) {
    SettingChanges settings = new SettingChanges(current, target);
    settings.compareSetting(
        JobChange.Kind.DELAY_TARGET,
        null,
        plan ->
            Settings.formatMillis(
                plan.recovery().computeDelayTargetMillis(plan.source().watermarkDelayMillis())));
    settings.compareSetting(
        JobChange.Kind.RETENTION,
        null,
        plan -> Settings.formatMillis(plan.resultRetentionMillis()));
    settings.compareSource();
    settings.compareSetting(
        "results.kafka.topic",
        plan ->
            plan.resultSink() == null
                ? "none"
                : plan.resultSink().queryTopics() == null
                    ? plan.resultSink().topic()
                    : plan.resultSink().queryTopics());
    if (current.resultSink() != null && target.resultSink() != null) {
      settings.compareSetting(
          "results.kafka.format", plan -> Settings.formatChoice(plan.sinkFormat()));
      settings.compareSetting(
          "results.kafka.bootstrap_servers",
          plan ->
              Objects.toString(
                  Objects.requireNonNull(plan.resultSink()).bootstrapServers(), DEFAULT_TEXT));
    }
    settings.compareSetting("tables", plan -> TablePlan.listNames(plan.tables()));
    for (int index = 0; index < current.tables().size(); index++) {
      settings.compareTable(index);
    }
    return List.copyOf(settings.changes);
  }

  private void compareSource() {
    compareSetting(
        JobChange.Kind.INPUT_SETTING,
        "parser_version",
        plan -> plan.history().epochs().getLast().parserVersion());
    compareSetting(
        JobChange.Kind.INPUT_SETTING,
        "source.optional_columns",
        plan -> plan.source().optionalColumns());
    compareSetting(
        JobChange.Kind.INPUT_SETTING,
        "source.rounded_columns",
        plan -> plan.source().textFormat().roundedColumns());
    compareSetting(
        "source.timestamp_format",
        plan -> Objects.toString(plan.source().textFormat().timestampFormat(), DEFAULT_TEXT));
    compareSetting(
        "source.time_zone",
        plan -> Objects.toString(plan.source().textFormat().timeZone(), DEFAULT_TEXT));
    compareSetting("source.partitions", plan -> plan.layout().partitionCount());
    compareSetting(
        JobChange.Kind.INPUT_SETTING,
        "source.log_partitions",
        plan -> plan.layout().logPartitionCount());
    compareSetting(
        "source.max_log_size", plan -> Settings.formatBytes(plan.source().maxLogBytes()));
    compareSetting(
        "source.watermark_delay",
        plan -> Settings.formatMillis(plan.source().watermarkDelayMillis()));
    compareSetting(
        "source.producer_timeout",
        plan -> Settings.formatMillis(plan.source().producerTimeoutMillis()));
    compareSetting(
        "source.allowed_lateness",
        plan ->
            Settings.formatMillis(
                plan.source().lateness() == null ? 0 : plan.source().lateness().allowedMillis()));
    if (current.source().allowsLateness() && target.source().allowsLateness()) {
      compareSetting(
          "source.revision_interval",
          plan ->
              Settings.formatMillis(
                  Objects.requireNonNull(plan.source().lateness()).revisionIntervalMillis()));
    }
    if (current.source().kafka() != null) {
      compareKafkaSettings("source", plan -> plan.source().kafka());
    }
  }

  private void compareTable(int index) {
    TablePlan table = current.tables().get(index);
    if (table.kafka() != null) {
      compareKafkaSettings("tables." + table.name(), plan -> plan.tables().get(index).kafka());
    }
  }

  private void compareKafkaSettings(
      String section, Function<JobPlan, @Nullable KafkaEndpoint> selector) {
    BiConsumer<String, Function<KafkaEndpoint, Object>> comparison =
        (key, getter) ->
            compareSetting(
                section + ".kafka." + key,
                plan -> getter.apply(Objects.requireNonNull(selector.apply(plan))));
    comparison.accept("compacted", KafkaEndpoint::compacted);
    comparison.accept("subject", kafka -> Objects.toString(kafka.subject(), DEFAULT_TEXT));
    comparison.accept("unknown_schema", kafka -> Settings.formatChoice(kafka.unknownSchema()));
    comparison.accept("skip_invalid", kafka -> kafka.skipInvalid() != null);
  }

  private void compareSetting(String key, Function<JobPlan, Object> getter) {
    compareSetting(JobChange.Kind.SETTING, key, getter);
  }

  private void compareSetting(
      JobChange.Kind kind, @Nullable String key, Function<JobPlan, Object> getter) {
    String previousValue = getter.apply(current).toString();
    String value = getter.apply(target).toString();
    if (!previousValue.equals(value)) {
      changes.add(new JobChange(kind, key, previousValue, value, 0));
    }
  }
}
