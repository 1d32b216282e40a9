name: settings
source:
  name: readings
  columns: {meter_id: VARCHAR, feeder_id: INT, ts: TIMESTAMP, energy: "DECIMAL(12,3)", voltage: DOUBLE}
  partition_key: meter_id
  event_time: ts
  allowed_lateness: 5m
  optional_columns: [voltage]
  rounded_columns: [energy]
  kafka:
    topic: readings
    bootstrap_servers: kafka:9092
    start: 2024-01-01T00:00:00Z
    end: 2024-02-01T00:00:00Z
    compacted: true
    schema_registry: http://registry:8081
    subject: readings-v2
    unknown_schema: reject
tables:
  feeders:
    columns: {feeder_id: INT, district: VARCHAR}
    primary_key: feeder_id
    kafka: {topic: feeders, bootstrap_servers: "kafka:9092"}
error_budget: {relative: 1%, absolute: 2}
results:
  kafka: {topic: results, bootstrap_servers: "kafka:9092", format: rows, topics: {gas_days: gas-days}}
queries:
  gas_days:
    time_zone: Europe/Berlin
    sql: |
      SELECT window_start, window_end, district, feeder_id, SUM(energy) AS energy, STDDEV_POP(energy) AS deviation
      FROM (SELECT r.window_start, r.window_end, r.feeder_id, r.energy, f.district
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' DAY, INTERVAL '6' HOUR)) AS r
            LEFT JOIN feeders AS f ON r.feeder_id = f.feeder_id)
      GROUP BY window_start, window_end, ROLLUP (district, feeder_id)
  extremes:
    sql: |
      SELECT window_start, window_end, 'lowest' AS kind, MIN(voltage) AS voltage
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
      WHERE REGEXP_EXTRACT(meter_id, '^(m)', 1) = SUBSTRING(TRIM(meter_id), 1, 1)
      GROUP BY window_start, window_end
      UNION ALL
      SELECT window_start, window_end, 'highest' AS kind, MAX(SQRT(voltage)) AS voltage
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end
