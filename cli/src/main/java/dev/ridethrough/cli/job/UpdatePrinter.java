package dev.ridethrough.cli.job;

import java.io.PrintWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Prints what the updates of a job have changed, and from when. */
record UpdatePrinter(PrintWriter output) {
  void printUpdates(JsonNode updates) {
    if (updates.valueStream().allMatch(update -> update.path("changes").isEmpty())) {
      return;
    }
    output.println();
    TextTable table = new TextTable(output, List.of("VERSION", "CHANGE", "TAKES EFFECT"));
    for (JsonNode update : updates) {
      for (JsonNode change : update.path("changes")) {
        table.addRow(
            List.of(
                update.path("version").asString(), describeChange(change), describeTime(change)));
      }
    }
    table.flushRows();
  }

  private static String describeChange(JsonNode change) {
    String kind = change.path("kind").asString().replace('_', ' ');
    String name = change.path("name").asString("");
    String value = change.path("value").asString("");
    if (change.hasNonNull("previous_value")) {
      String setting =
          switch (kind) {
            case "setting", "input setting" -> name;
            default -> name.isEmpty() ? kind : kind + " of " + name;
          };
      return "%s: %s to %s".formatted(setting, change.path("previous_value").asString(), value);
    }
    return "%s: %s %s".formatted(kind, name, value).strip();
  }

  private static String describeTime(JsonNode change) {
    String time = change.path("effective_at").asString();
    return switch (change.path("kind").asString()) {
      case "column_added", "input_setting" -> "for records from " + time;
      case "query_added" -> "first window starts " + time;
      case "query_changed" -> "for windows from " + time;
      case "query_removed" -> "last window ends " + time;
      case "error_budget" -> "for windows that end after " + time;
      default -> "at " + time;
    };
  }
}
