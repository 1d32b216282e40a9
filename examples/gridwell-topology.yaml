# Smart-meter readings: the load of each feeder, and the top 20 consumers and the number of
# reporting meters of each district, over 10-second and 5-minute windows. A reading has only
# its meter, and a table has the meter's feeder and district. `generate --topology` sends both.
name: gridwell
source:
  name: readings
  columns:
    meter_id: BIGINT
    ts: TIMESTAMP
    energy_wh: BIGINT # negative when a home exports
  partition_key: meter_id
  event_time: ts
  watermark_delay: 500ms
tables:
  meters:
    columns: {meter_id: BIGINT, feeder_id: INT, district_id: INT, since: TIMESTAMP}
    primary_key: meter_id
    valid_from: since
error_budget: 0.5%
queries:
  feeder_load_10s:
    sql: >
      SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
      JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, feeder_id
  district_top20_10s:
    sql: >
      SELECT window_start, window_end, district_id, r.meter_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
      JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, district_id, r.meter_id
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district_id
                                 ORDER BY SUM(energy_wh) DESC) <= 20
  district_meters_10s:
    sql: >
      SELECT window_start, window_end, district_id, COUNT(DISTINCT r.meter_id) AS meter_count
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
      JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, district_id
  feeder_load_5m:
    sql: >
      SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' MINUTE)) AS r
      JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, feeder_id
  district_top20_5m:
    sql: >
      SELECT window_start, window_end, district_id, r.meter_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' MINUTE)) AS r
      JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, district_id, r.meter_id
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district_id
                                 ORDER BY SUM(energy_wh) DESC) <= 20
  district_meters_5m:
    sql: >
      SELECT window_start, window_end, district_id, COUNT(DISTINCT r.meter_id) AS meter_count
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' MINUTE)) AS r
      JOIN meters FOR SYSTEM_TIME AS OF r.ts AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, district_id
