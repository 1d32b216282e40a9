# A utility's questions about smart-meter readings. To run it on the sample data:
#   ./ridethrough job submit examples/utility.yaml
#   ./ridethrough table load utility meters examples/utility-meters.csv
#   ./ridethrough table load utility feeders examples/utility-feeders.csv
#   ./ridethrough ingest utility examples/utility-readings.csv --close-windows
#   ./ridethrough results utility overload_alert
name: utility
source:
  name: readings
  columns:
    meter_id: VARCHAR
    ts: TIMESTAMP
    energy_wh: BIGINT # since the previous reading
    register_wh: BIGINT # since the meter was installed
    voltage: DOUBLE
  partition_key: meter_id
  event_time: ts
tables:
  meters:
    columns: {meter_id: VARCHAR, feeder_id: INT}
    primary_key: meter_id
  feeders:
    columns: {feeder_id: INT, district: VARCHAR, capacity_kw: INT}
    primary_key: feeder_id
error_budget: 0.5%
queries:
  # Each feeder's load as a share of its rated capacity. 1 Wh in 10 s is 0.36 kW.
  feeder_utilization:
    sql: |
      SELECT l.window_start, l.window_end, l.feeder_id, load_kw, load_kw / capacity_kw AS utilization
      FROM (
        SELECT window_start, window_end, feeder_id, SUM(energy_wh) * 0.36 AS load_kw
        FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
        JOIN meters AS m ON r.meter_id = m.meter_id
        GROUP BY window_start, window_end, feeder_id) AS l
      JOIN feeders AS f ON l.feeder_id = f.feeder_id
  # The feeders above their capacity. A window without one has an empty result, which clears the alert.
  overload_alert:
    sql: |
      SELECT l.window_start, l.window_end, l.feeder_id, load_kw, capacity_kw
      FROM (
        SELECT window_start, window_end, feeder_id, SUM(energy_wh) * 0.36 AS load_kw
        FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
        JOIN meters AS m ON r.meter_id = m.meter_id
        GROUP BY window_start, window_end, feeder_id) AS l
      JOIN feeders AS f ON l.feeder_id = f.feeder_id
      WHERE load_kw > capacity_kw
  # Each distinct voltage of a feeder is counted, so rounding keeps the state small.
  voltage_quality:
    sql: |
      SELECT window_start, window_end, feeder_id,
             PERCENTILE_CONT(0.05) WITHIN GROUP (ORDER BY ROUND(voltage, 1)) AS p5,
             MEDIAN(ROUND(voltage, 1)) AS p50,
             PERCENTILE_CONT(0.95) WITHIN GROUP (ORDER BY ROUND(voltage, 1)) AS p95
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '15' MINUTE)) AS r
      JOIN meters AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, feeder_id
  # The energy of the 15 minutes from window_start: how far each meter's register has risen from its
  # first reading in them to its first in the next 15. It omits a meter that lacks one of the two.
  register_energy:
    sql: |
      WITH registers AS (
        SELECT window_time, feeder_id, r.meter_id, FIRST_VALUE(register_wh) AS register_wh
        FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '15' MINUTE)) AS r
        JOIN meters AS m ON r.meter_id = m.meter_id
        GROUP BY window_start, window_end, window_time, feeder_id, r.meter_id)
      SELECT window_start, window_end, feeder_id, SUM(meter_wh) AS energy_wh, COUNT(*) AS meter_count
      FROM (
        SELECT window_start, window_end, feeder_id, meter_id,
               LAST_VALUE(register_wh) - FIRST_VALUE(register_wh) AS meter_wh
        FROM TABLE(HOP(TABLE registers, DESCRIPTOR(window_time), INTERVAL '15' MINUTE, INTERVAL '30' MINUTE))
        GROUP BY window_start, window_end, feeder_id, meter_id
        HAVING COUNT(register_wh) = 2)
      GROUP BY window_start, window_end, feeder_id
  # The highest 10-second load in 15 minutes.
  peak_load:
    sql: |
      WITH loads AS (
        SELECT window_time, feeder_id, SUM(energy_wh) * 0.36 AS load_kw
        FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) AS r
        JOIN meters AS m ON r.meter_id = m.meter_id
        GROUP BY window_start, window_end, window_time, feeder_id)
      SELECT window_start, window_end, feeder_id, MAX(load_kw) AS peak_kw
      FROM TABLE(TUMBLE(TABLE loads, DESCRIPTOR(window_time), INTERVAL '15' MINUTE))
      GROUP BY window_start, window_end, feeder_id
  # Totals by feeder (grouping_id 0), by district (1), and of the system (3).
  energy_totals:
    sql: |
      SELECT window_start, window_end, district, m.feeder_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '15' MINUTE)) AS r
      JOIN meters AS m ON r.meter_id = m.meter_id
      JOIN feeders AS f ON m.feeder_id = f.feeder_id
      GROUP BY window_start, window_end, ROLLUP(district, m.feeder_id)
  # The meters that reported in the last 15 minutes, but not in the last one.
  silent_meters:
    sql: |
      SELECT window_start, window_end, meter_id, MAX(ts) AS last_seen
      FROM TABLE(HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE, INTERVAL '15' MINUTE))
      GROUP BY window_start, window_end, meter_id
      HAVING MAX(ts) < window_end - INTERVAL '1' MINUTE
  # A reading that was delivered twice counts once.
  deduplicated_energy:
    sql: |
      SELECT window_start, window_end, feeder_id, SUM(reading_wh) AS energy_wh,
             SUM(delivery_count - 1) AS duplicate_count
      FROM (
        SELECT window_start, window_end, feeder_id, r.meter_id, ts,
               MAX(energy_wh) AS reading_wh, COUNT(*) AS delivery_count
        FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' MINUTE)) AS r
        JOIN meters AS m ON r.meter_id = m.meter_id
        GROUP BY window_start, window_end, feeder_id, r.meter_id, ts)
      GROUP BY window_start, window_end, feeder_id
  # The energy since local midnight, every 10 seconds.
  energy_today:
    time_zone: Europe/Berlin
    sql: |
      SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
      FROM TABLE(CUMULATE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' DAY)) AS r
      JOIN meters AS m ON r.meter_id = m.meter_id
      GROUP BY window_start, window_end, feeder_id
