package dev.ridethrough.flink;

import static dev.ridethrough.flink.Workload.TOP_COUNT;
import static dev.ridethrough.flink.Workload.getRequiredProperty;

import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Window TVFs over one JSON message per reading. The 5-minute windows cascade from the 10-second
 * windows, and the distinct count is COUNT(*) over the per-meter sums, so per-meter state is held
 * once per window size.
 */
public final class SqlJob {
  public static void main(String[] arguments) {
    Configuration configuration =
        GlobalConfiguration.loadConfiguration(getRequiredProperty("configDirectory"));
    configuration.setString("table.local-time-zone", "UTC");
    configuration.setString("table.exec.mini-batch.enabled", "true");
    configuration.setString("table.exec.mini-batch.allow-latency", "1 s");
    configuration.setString("table.exec.mini-batch.size", "100000");
    configuration.setString("table.optimizer.agg-phase-strategy", "TWO_PHASE");
    configuration.setString("table.optimizer.reuse-optimize-block-with-digest-enabled", "true");
    TableEnvironment tables = TableEnvironment.create(configuration);
    String bootstrapServers = getRequiredProperty("bootstrapServers");
    tables.executeSql(
        """
        CREATE TABLE readings (
          meter_id BIGINT, feeder_id INT, district_id INT, ts BIGINT, energy_wh BIGINT,
          event_time AS TO_TIMESTAMP_LTZ(ts, 3),
          WATERMARK FOR event_time AS event_time - INTERVAL '0.001' SECOND
        ) WITH (
          'connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s', 'format' = 'json',
          'scan.startup.mode' = 'earliest-offset', 'properties.max.poll.records' = '5000',
          'properties.receive.buffer.bytes' = '-1', 'properties.commit.offsets.on.checkpoint' = 'false',
          'scan.watermark.alignment.group' = 'readings', 'scan.watermark.alignment.max-drift' = '10 s',
          'scan.watermark.alignment.update-interval' = '200 ms')
        """
            .formatted(getRequiredProperty("inputTopic"), bootstrapServers));
    tables.executeSql(
        """
        CREATE TABLE results (csv_row STRING) WITH (
          'connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s', 'format' = 'raw')
        """
            .formatted(getRequiredProperty("outputTopic"), bootstrapServers));
    createSumView(tables, "feeder_sums_10", "readings", "feeder_id", "'10' SECOND");
    createSumView(tables, "meter_sums_10", "readings", "district_id, meter_id", "'10' SECOND");
    createSumView(tables, "feeder_sums_300", "feeder_sums_10_rollup", "feeder_id", "'5' MINUTE");
    createSumView(
        tables, "meter_sums_300", "meter_sums_10_rollup", "district_id, meter_id", "'5' MINUTE");

    StatementSet inserts = tables.createStatementSet();
    for (int seconds : new int[] {10, 300}) {
      String prefix =
          "INSERT INTO results SELECT CONCAT_WS(',', '"
              + seconds * 1_000
              + "', CAST(1000 * CAST(TIMESTAMPDIFF(SECOND, TIMESTAMP '1970-01-01 00:00:00',"
              + " window_end) AS BIGINT) AS STRING), ";
      inserts.addInsertSql(
          prefix
              + "'feeder', CAST(feeder_id AS STRING), CAST(energy_wh AS STRING)) FROM feeder_sums_"
              + seconds);
      inserts.addInsertSql(
          prefix
              + """
              'distinct', CAST(district_id AS STRING), CAST(COUNT(*) AS STRING))
              FROM meter_sums_%d GROUP BY window_start, window_end, district_id
              """
                  .formatted(seconds));
      inserts.addInsertSql(
          prefix
              + """
              'top', CAST(district_id AS STRING), CAST(meter_rank AS STRING), CAST(meter_id AS STRING), CAST(energy_wh AS STRING))
              FROM (
                SELECT *, ROW_NUMBER() OVER (
                  PARTITION BY window_start, window_end, district_id ORDER BY energy_wh DESC, meter_id ASC) AS meter_rank
                FROM meter_sums_%d)
              WHERE meter_rank <= %d
              """
                  .formatted(seconds, TOP_COUNT));
    }
    inserts.execute();
  }

  /**
   * Creates view name, and view name_rollup, which exposes window_time as event_time for a
   * cascading window.
   */
  private static void createSumView(
      TableEnvironment tables, String name, String input, String keys, String interval) {
    tables.executeSql(
        """
        CREATE TEMPORARY VIEW %1$s AS
        SELECT window_start, window_end, window_time, %3$s, SUM(energy_wh) AS energy_wh
        FROM TABLE(TUMBLE(TABLE %2$s, DESCRIPTOR(event_time), INTERVAL %4$s))
        GROUP BY window_start, window_end, window_time, %3$s
        """
            .formatted(name, input, keys, interval));
    tables.executeSql(
        "CREATE TEMPORARY VIEW %1$s_rollup AS SELECT window_time AS event_time, %2$s, energy_wh FROM %1$s"
            .formatted(name, keys));
  }
}
