# The temporary job of ClusterWarmUp, which adds the name. Windows have one pane or several.
time_to_live: 90s # Exceeds the timeout of the warm-up, and deletes the job if the command is interrupted.
hidden: true
source:
  name: readings
  columns: {meter_id: BIGINT, feeder_id: INT, district_id: INT, ts: TIMESTAMP, energy_wh: BIGINT}
  partition_key: meter_id
  event_time: ts
error_budget: 0.5%
queries:
  grouped_sum_1s:
    sql: >
      SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, feeder_id
  distinct_count_1s:
    sql: >
      SELECT window_start, window_end, district_id, COUNT(DISTINCT meter_id) AS meter_count
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, district_id
  ranking_1s:
    sql: >
      SELECT window_start, window_end, district_id, meter_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      GROUP BY window_start, window_end, district_id, meter_id
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district_id
                                 ORDER BY SUM(energy_wh) DESC) <= 20
  grouped_sum_4s:
    sql: >
      SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '4' SECOND))
      GROUP BY window_start, window_end, feeder_id
  distinct_count_4s:
    sql: >
      SELECT window_start, window_end, district_id, COUNT(DISTINCT meter_id) AS meter_count
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '4' SECOND))
      GROUP BY window_start, window_end, district_id
  ranking_4s:
    sql: >
      SELECT window_start, window_end, district_id, meter_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '4' SECOND))
      GROUP BY window_start, window_end, district_id, meter_id
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district_id
                                 ORDER BY SUM(energy_wh) DESC) <= 20
