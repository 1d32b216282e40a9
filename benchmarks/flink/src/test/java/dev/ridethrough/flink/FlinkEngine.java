package dev.ridethrough.flink;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.CloseableIterator;

/** Runs a case as a streaming job of an embedded Flink. */
final class FlinkEngine implements AutoCloseable {
  private static final String LOOPBACK = "127.0.0.1";

  private final MiniCluster cluster;

  FlinkEngine() throws Exception {
    cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(Configuration.fromMap(Map.of("rest.bind-address", LOOPBACK)))
                .setCommonBindAddress(LOOPBACK)
                .withRandomPorts()
                .setNumSlotsPerTaskManager(8)
                .build());
    cluster.start();
  }

  @Override
  public void close() throws Exception {
    cluster.close();
  }

  /** Returns the rows that remain after all retractions, in the notation of the other engine. */
  List<Map<String, String>> computeRows(ScriptCase scriptCase, Path directory) throws Exception {
    Configuration configuration = new Configuration();
    configuration.setString("table.local-time-zone", scriptCase.getTimeZone().getId());
    configuration.setString("parallelism.default", "1");
    configuration.setString("execution.target", "remote");
    configuration.setString("rest.address", LOOPBACK);
    configuration.setString("rest.port", String.valueOf(cluster.getRestAddress().get().getPort()));
    TableEnvironment tables = TableEnvironment.create(configuration);
    tables.executeSql(
        scriptCase.formatSource()
            + "WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json', 'json.timestamp-format.standard' = 'ISO-8601')"
                .formatted(writeRecords(scriptCase, directory)));
    List<Map<String, String>> rows = new ArrayList<>();
    try (CloseableIterator<Row> changes = tables.executeSql(scriptCase.formatQuery()).collect()) {
      while (changes.hasNext()) {
        Row change = changes.next();
        Map<String, String> row = new TreeMap<>();
        for (String name : change.getFieldNames(true)) {
          row.put(name, formatValue(change.getField(name), scriptCase.getTimeZone()));
        }
        if (change.getKind() == RowKind.INSERT || change.getKind() == RowKind.UPDATE_AFTER) {
          rows.add(row);
        } else {
          rows.remove(row);
        }
      }
    }
    return rows;
  }

  /** Flink requires an offset in a TIMESTAMP_LTZ, and refuses it in a TIMESTAMP. */
  private static Path writeRecords(ScriptCase scriptCase, Path directory) throws IOException {
    String records = Files.readString(ScriptCase.RECORDS);
    return Files.writeString(
        directory.resolve("records.ndjson"),
        scriptCase.hasInstants() ? records : records.replaceAll("(\\d)Z\"", "$1\""));
  }

  private static String formatValue(Object value, ZoneId timeZone) {
    if (value instanceof LocalDateTime time) {
      return time.atZone(timeZone).toInstant().toString();
    }
    if (value instanceof Number number && Double.isFinite(number.doubleValue())) {
      return new BigDecimal(number.toString()).stripTrailingZeros().toString();
    }
    return String.valueOf(value);
  }
}
