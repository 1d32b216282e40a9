package dev.ridethrough.cli.job;

import java.io.PrintWriter;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Prints the reply of {@code GET /v1/jobs/{job}} for a person to read. */
record StatusPrinter(PrintWriter output, JsonNode status) {
  private static final int MAX_LISTED_RECOVERIES = 5;

  static String joinStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asString).collect(Collectors.joining(", "));
  }

  void printStatus() {
    printField("Job", formatText(status, "name"));
    printField("State", formatText(status, "state") + ", " + formatText(status, "mode"));
    printErrors();
    if (status.hasNonNull("suspension_reason")) {
      printField("Reason", formatText(status, "suspension_reason"));
    }
    printField("Version", formatText(status, "version"));
    printField("Watermark", formatText(status, "watermark"));
    printField("Held by", describeHolder());
    printField("Closed until", formatText(status, "closed_until"));
    printField("Exact until", formatText(status, "exact_until"));
    // Windows from before an update may still have a lateness.
    if (status.at("/source/allowed_lateness_millis").asLong(0) > 0
        || !status.path("final_until").equals(status.path("exact_until"))) {
      printField("Final until", formatText(status, "final_until"));
      printField(
          "To revise",
          status
                  .path("queries")
                  .valueStream()
                  .mapToLong(query -> query.path("outdated_window_count").asLong())
                  .sum()
              + " windows");
    }
    printField("Lag", describeLag());
    printRejections();
    printField("To replay", formatMillis(status.path("replay_backlog_millis")));
    printField(
        "Partitions",
        "%s (%s without a worker, %s without a standby)"
            .formatted(
                formatText(status, "partition_count"),
                formatText(status, "unassigned_partition_count"),
                formatText(status, "unprotected_partition_count")));
    if (status.hasNonNull("previous_partition_count")) {
      printField(
          "Replacing",
          formatText(status, "previous_partition_count")
              + " partitions, which run until the new ones have caught up");
    }
    printField("Backup mode", formatText(status, "backup_mode"));
    status.path("checkpoints").forEach(this::printCheckpoints);
    status.path("tables").forEach(this::printTable);
    printQueries();
    printLateWindows();
    new UpdatePrinter(output).printUpdates(status.path("updates"));
    printRecoveries();
    status.path("operators").forEach(this::printOperator);
    output.flush();
  }

  private void printCheckpoints(JsonNode operator) {
    printField(
        "Checkpoints",
        "%s until %s: %s bytes, %s old, at a cost of %s of the input"
            .formatted(
                joinStrings(operator.path("queries")),
                formatText(operator, "covers_until"),
                formatNumber(operator.path("size_bytes")),
                formatMillis(operator.path("age_millis")),
                formatNumber(
                        100
                            * operator.path("written_bytes").asDouble()
                            / Math.max(1, operator.path("input_bytes").asDouble()))
                    + "%"));
  }

  private void printTable(JsonNode table) {
    printField(
        "Table",
        "%s, %s"
            .formatted(
                formatText(table, "name"),
                table.path("partitioned").asBoolean() ? "partitioned" : "copied to every worker"));
    printOptionalField("  Last invalid", table.at("/kafka/last_invalid_message"));
  }

  private void printErrors() {
    status.path("problems").forEach(this::printProblem);
    for (JsonNode range : status.path("missing_input")) {
      printField(
          "Missing input",
          "%s to %s: no replica has some blocks of partitions %s"
              .formatted(
                  formatText(range, "from"),
                  formatText(range, "to"),
                  joinStrings(range.path("partitions"))));
    }
    printOptionalField("Source gap", status.at("/kafka_source/last_gap"));
  }

  private void printProblem(JsonNode problem) {
    String label = formatText(problem, "code").replace('_', ' ');
    printField(
        Character.toUpperCase(label.charAt(0)) + label.substring(1), formatText(problem, "cause"));
    printField("  Remedy", formatText(problem, "remedy"));
  }

  private String describeHolder() {
    JsonNode source = status.path("kafka_source");
    return source.hasNonNull("holding_partition")
        ? "source partition %s since %s (%s)"
            .formatted(
                formatText(source, "holding_partition"),
                formatText(source, "holding_since"),
                formatText(source, "hold_reason").replace('_', ' '))
        : formatText(status, "holding_producer");
  }

  private String describeLag() {
    String workerLag = formatMillis(status.path("lag_millis"));
    if (!status.hasNonNull("kafka_source")) {
      return workerLag;
    }
    JsonNode messageCount = status.at("/kafka_source/lag_messages");
    JsonNode seconds = status.at("/kafka_source/lag_seconds");
    return "%s in the source%s, %s in the workers"
        .formatted(
            messageCount.isNumber() ? formatNumber(messageCount) + " messages" : "unknown",
            seconds.isNumber() ? " (%s s)".formatted(formatNumber(seconds)) : "",
            workerLag);
  }

  private void printRejections() {
    List<JsonNode> totals =
        status
            .path("rejections")
            .valueStream()
            .filter(total -> total.path("record_count").asLong() > 0)
            .toList();
    if (totals.isEmpty()) {
      printField("Rejected", status.hasNonNull("rejections") ? "0" : "-");
    }
    for (JsonNode total : totals) {
      printField(
          "Rejected",
          "%s %s, last at %s"
              .formatted(
                  formatNumber(total.path("record_count")),
                  formatText(total, "reason"),
                  formatText(total, "last_rejected_at")));
    }
    JsonNode refusal = status.path("last_refusal");
    if (refusal.isObject()) {
      printField(
          "Last refusal",
          formatText(refusal, "refused_at") + ": " + formatText(refusal, "message"));
    }
  }

  private void printLateWindows() {
    List<JsonNode> queries =
        status
            .path("queries")
            .valueStream()
            .filter(query -> query.hasNonNull("newest_late_window"))
            .toList();
    if (queries.isEmpty()) {
      return;
    }
    output.println();
    TextTable table =
        new TextTable(output, List.of("QUERY", "NEWEST LATE WINDOW END", "LATE RECORDS"));
    for (JsonNode query : queries) {
      JsonNode window = query.path("newest_late_window");
      table.addRow(
          List.of(
              formatText(query, "name"),
              formatText(window, "window_end"),
              formatText(window, "late_record_count")));
    }
    table.flushRows();
  }

  private void printQueries() {
    output.println();
    TextTable table =
        new TextTable(output, List.of("QUERY", "WINDOWS", "NOT EXACT", "LATEST END", "STATUS"));
    for (JsonNode query : status.path("queries")) {
      table.addRow(
          List.of(
              formatText(query, "name"),
              formatText(query, "window_count"),
              formatText(query, "inexact_window_count"),
              formatText(query.path("latest"), "window_end"),
              formatText(query.path("latest"), "status")));
    }
    table.flushRows();
  }

  private void printRecoveries() {
    JsonNode recoveries = status.path("recoveries");
    if (recoveries.isEmpty()) {
      return;
    }
    output.println();
    TextTable table = new TextTable(output, List.of("RECOVERY START", "END", "LOST WORKERS"));
    recoveries
        .valueStream()
        .skip(Math.max(0, recoveries.size() - MAX_LISTED_RECOVERIES))
        .forEach(
            recovery ->
                table.addRow(
                    List.of(
                        formatText(recovery, "started_at"),
                        formatText(recovery, "ended_at"),
                        joinStrings(recovery.path("workers")))));
    table.flushRows();
  }

  private void printOperator(JsonNode operator) {
    output.println();
    printField(
        "Operator", formatText(operator, "name") + " for " + joinStrings(operator.path("queries")));
    for (JsonNode policy : operator.path("policies")) {
      printField(
          "  Policy",
          "%s on %s of %s instances"
              .formatted(
                  describePolicy(policy),
                  formatText(policy, "instance_count"),
                  formatText(operator, "instance_count")));
    }
    JsonNode policy = operator.path("policy");
    printField(
        "  Most at risk",
        "%s, interval %s, error up to %s"
            .formatted(
                describePolicy(policy),
                formatMillis(policy.path("interval_millis")),
                formatPercent(policy.path("relative_error"))));
    printInputs(operator.path("inputs"));
    JsonNode cost = operator.path("cost");
    printField(
        "  Cost",
        "%s backups, %s bytes, %s CPU seconds"
            .formatted(
                formatNumber(cost.path("backup_count")),
                formatNumber(cost.path("backup_bytes")),
                formatNumber(cost.path("cpu_seconds"))));
    JsonNode risk = operator.path("if_rack_fails");
    printField(
        "  Rack loss",
        "result delay %s, error %s"
            .formatted(
                formatMillis(risk.path("delay_millis")),
                formatPercent(risk.path("relative_error"))));
  }

  private void printInputs(JsonNode inputs) {
    printField(
        "  Load",
        "%s rows/s, %s keys, rate ratio %s, replay at %s rows/s"
            .formatted(
                formatNumber(inputs.path("input_rows_per_second")),
                formatNumber(inputs.path("key_count")),
                formatNumber(inputs.path("rate_ratio")),
                formatNumber(inputs.path("replay_rows_per_second"))));
    printField(
        "  Position",
        "merge levels %s, fan-in %s, error budget %s, window %s elapsed"
            .formatted(
                formatText(inputs, "merge_levels"),
                formatText(inputs, "fan_in"),
                formatPercent(inputs.path("relative_error_budget")),
                formatPercent(inputs.path("window_phase"))));
  }

  private void printOptionalField(String label, JsonNode text) {
    if (text.isString()) {
      printField(label, text.asString());
    }
  }

  private void printField(String label, String value) {
    output.printf("%-15s %s%n", label, TextTable.escapeText(value));
  }

  private static String describePolicy(JsonNode policy) {
    String frequency = formatText(policy, "frequency");
    return frequency.equals("never")
        ? "no backup"
        : "%s backup, %s"
            .formatted(formatText(policy, "completeness"), frequency)
            .replace('_', ' ');
  }

  private static String formatText(JsonNode object, String field) {
    return object.hasNonNull(field) ? object.path(field).asString() : "-";
  }

  private static String formatMillis(JsonNode millis) {
    return millis.isNumber() ? formatNumber(millis.asDouble() / 1000) + " s" : "-";
  }

  private static String formatPercent(JsonNode fraction) {
    return formatNumber(100 * fraction.asDouble(0)) + "%";
  }

  private static String formatNumber(JsonNode number) {
    return formatNumber(number.asDouble(0));
  }

  private static String formatNumber(double number) {
    NumberFormat format = NumberFormat.getInstance(Locale.ROOT);
    format.setMaximumFractionDigits(number < 1 ? 3 : number < 100 ? 1 : 0);
    return format.format(number);
  }
}
