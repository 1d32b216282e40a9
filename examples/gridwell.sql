-- The job of gridwell.yaml as a script in Flink's dialect.
SET 'pipeline.name' = 'gridwell';
SET 'error_budget' = '0.5%';

CREATE TABLE readings (
  meter_id BIGINT,
  feeder_id INT,
  district_id INT,
  ts TIMESTAMP_LTZ(3),
  energy_wh BIGINT COMMENT 'negative when a home exports',
  WATERMARK FOR ts AS ts - INTERVAL '0.5' SECOND
) WITH ('partition_key' = 'meter_id');

CREATE MATERIALIZED VIEW feeder_load_10s AS
SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, feeder_id;

CREATE MATERIALIZED VIEW district_top20_10s AS
SELECT window_start, window_end, district_id, meter_id, SUM(energy_wh) AS energy_wh
FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, district_id, meter_id
QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district_id
                           ORDER BY SUM(energy_wh) DESC) <= 20;

CREATE MATERIALIZED VIEW district_meters_10s AS
SELECT window_start, window_end, district_id, COUNT(DISTINCT meter_id) AS meter_count
FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, district_id;

CREATE MATERIALIZED VIEW feeder_load_5m AS
SELECT window_start, window_end, feeder_id, SUM(energy_wh) AS energy_wh
FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' MINUTE))
GROUP BY window_start, window_end, feeder_id;

CREATE MATERIALIZED VIEW district_top20_5m AS
SELECT window_start, window_end, district_id, meter_id, SUM(energy_wh) AS energy_wh
FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' MINUTE))
GROUP BY window_start, window_end, district_id, meter_id
QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end, district_id
                           ORDER BY SUM(energy_wh) DESC) <= 20;

CREATE MATERIALIZED VIEW district_meters_5m AS
SELECT window_start, window_end, district_id, COUNT(DISTINCT meter_id) AS meter_count
FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '5' MINUTE))
GROUP BY window_start, window_end, district_id;
