package dev.ridethrough.cli.job;

import dev.ridethrough.cli.load.InputFile;
import dev.ridethrough.cli.load.TableLoader;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.plan.InputPlans;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that change a job's tables. */
@Command(name = "table", description = "Load the tables that a job's queries join.")
public final class TableCommand {
  @Command(
      name = "load",
      description = "Upsert the rows of files, in their order. Running it again is safe.")
  void loadTable(
      @Parameters(index = "0", paramLabel = "JOB") String job,
      @Parameters(index = "1", paramLabel = "TABLE") String tableName,
      @Parameters(
              index = "2..*",
              arity = "1..*",
              paramLabel = "FILE",
              description = "Files, optionally gzipped, or - for standard input.")
          List<Path> paths,
      @Option(
              names = "--format",
              paramLabel = "FORMAT",
              description = "csv, ndjson, json or arrow. Default: by extension.")
          @Nullable InputFormat format,
      @Option(
              names = "--delete",
              fallbackValue = "true",
              description = "Delete the files' keys. They need only the key column.")
          boolean deletes,
      @Mixin GatewayOptions gateways) {
    List<InputFile> files = paths.stream().map(path -> InputFile.fromPath(path, format)).toList();
    JsonNode definition = gateways.createClient().getJobPlans(job, InputPlans.FORMAT_VERSION);
    List<TablePlan> tables = IngestCommand.readPlans(definition).current().tables();
    int index = TablePlan.findIndex(tables, tableName);
    if (index < 0) {
      throw new ConfigurationException(
          "job=%s has no table=%s; its tables are %s"
              .formatted(job, tableName, TablePlan.listNames(tables)));
    }
    RidethroughClient client =
        gateways.createClient(_ -> {}).withJobId(UUID.fromString(definition.path("id").asString()));
    TableLoader.Report report =
        new TableLoader(client, job, tables.get(index), deletes).loadFiles(files);
    report
        .warnings()
        .forEach(warning -> System.err.println(TextTable.escapeText("Warning: " + warning)));
    PrintWriter output = TextTable.openStandardOutput();
    output.printf(
        Locale.ROOT,
        "%s %,d %s%s.%n",
        deletes ? "Deleted" : "Loaded",
        report.rowCount(),
        report.rowCount() == 1 ? "row" : "rows",
        report.rowCount() == 0
            ? ""
            : report.effectiveAt() == null
                ? ", for all event times"
                : ", for event times from " + report.effectiveAt());
    output.flush();
  }
}
