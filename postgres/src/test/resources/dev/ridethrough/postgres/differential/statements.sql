-- Statements that once had another answer than PostgreSQL's, or were refused. One on each line.
SELECT count(*), sum(units) FROM (SELECT DISTINCT window_end FROM east.usage) w CROSS JOIN (SELECT DISTINCT item FROM east.usage) c NATURAL LEFT JOIN east.usage
SELECT count(*), sum(units) FROM (VALUES (1), (2)) n(i) CROSS JOIN (VALUES ('a')) c(name) RIGHT JOIN east.usage ON item = name
SELECT count(*) * 1. / 4, count(*) FILTER (WHERE item <> ALL ('{a,NULL}'::text[])), count(*) FILTER (WHERE item = ANY ('{x\\y}')) FROM east.usage
SELECT count(*) FROM east.usage WHERE item IN (SELECT unnest(ARRAY['a', 'axb']) LIMIT 1)
SELECT code, (SELECT sum(units) FROM west.usage WHERE west.usage.item = east.usage.item) FROM east.usage
SELECT CASE WHEN active THEN units * 0.001 ELSE units END, coalesce(nullif(units, 2), 0.4), least(units, 0.4), units > '1.6' FROM east.usage
SELECT revenue FROM east.usage UNION ALL SELECT units FROM east.usage
SELECT count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY feeder::numeric) FROM east.usage WHERE revenue NOT IN (SELECT coalesce(units, 0) FROM east.usage)
SELECT count(*) / sum(count(*)) OVER (), sum(code) / count(*), avg(units), stddev(revenue) FROM east.usage GROUP BY item
SELECT extract(hour FROM last_order) + extract(minute FROM last_order) / 60, extract(second FROM last_order) FROM east.usage
SELECT round(units / 1000, 2), (units / 2)::bigint, floor(revenue / 0.1), round(feeder::float8 / 2), floor(0.30 / 0.1) FROM east.usage
SELECT item LIKE 'a\_%', item NOT ILIKE 'A\_B', item::varchar(1), substr(item, -1, 3) FROM east.usage
SELECT date_trunc('hour', window_start), sum(units) FROM east.usage GROUP BY 1 ORDER BY 1 -- ordered
SELECT date_trunc('day', window_end + INTERVAL '1 day') - date_trunc('day', window_end), date_trunc('day', window_end, 'Asia/Tokyo') FROM east.usage
SELECT last_order AT TIME ZONE 'BST', last_order AT TIME ZONE 'PST', last_order AT TIME ZONE 'UTC+2', last_order >= '2024-03-31 02:00:00 BST' FROM east.usage
SELECT timestamptz '2026-10-25 04:00Z', timestamptz '2026-07-25 00:00+02', INTERVAL '1 day' - INTERVAL '1 hour' = INTERVAL '23 hours'
SELECT t."x", t."X" FROM (SELECT 1 AS "x", 2 AS "X") t
SELECT floor(extract(epoch from window_end)/300)*300 AS "time", avg(units) FROM east.usage WHERE window_end BETWEEN '2024-03-31T00:00:00Z' AND '2024-10-27T01:00:00.5Z' GROUP BY 1 ORDER BY 1 -- ordered
SELECT 1e15::float8, 1.5e-5::float8, 1e6::real, 123456.7::real, -0::float8, -2147483648, - 2 ^ 2, 2 ^ 3 ^ 2, NOT 1 = 2 IS NULL
SELECT percentile_disc(0) WITHIN GROUP (ORDER BY window_end DESC), 38645550::real, 1e23::float8 FROM east.usage
SELECT sum(units / feeder) FILTER (WHERE feeder <> 0), sum(CASE WHEN feeder <> 0 THEN code / feeder END), sum(revenue / nullif(feeder, 0)) FROM east.usage
SELECT q FROM (SELECT units / feeder AS q FROM east.usage WHERE feeder <> 0) t WHERE q > 1
SELECT last_order::timestamp(0), last_order::timestamptz(2), timestamp '1999-12-31 00:00:00.5'::timestamp(0), date_trunc('minute', window_start - last_order) FROM east.usage WHERE window_end < 'infinity' AND window_end::date > '-infinity'
-- Quotients that Java computes inside the call that uses them.
SELECT sum(units / 7), avg(revenue / 3), stddev(revenue / 7), sum(-units / 3 * 0.5), count(*) FILTER (WHERE units / 7 > 1.5) FROM east.usage
SELECT sum(CASE WHEN feeder <> 0 THEN revenue / feeder + 100 / feeder WHEN units > 0 THEN units / 3 ELSE 0 END), sum(revenue / feeder) FILTER (WHERE feeder <> 0), sum(coalesce(revenue / 3, 1.50)) FROM east.usage
SELECT floor(units / 7) + 1, round(sum(revenue / 3), 2), CASE WHEN count(*) > 1 THEN floor(units / 7) / 3 END FROM east.usage GROUP BY floor(units / 7)
SELECT round(feeder / 3.0, 1), sum(k), avg(k) FROM (SELECT feeder, revenue / 7 AS k FROM east.usage) t GROUP BY feeder / 3.0
-- An earlier operand of AND or OR protects a later one.
SELECT count(*) FROM east.usage WHERE feeder <> 0 AND units / feeder > 1
SELECT count(*) FROM east.usage WHERE units > 0 AND ln(units) > 1 AND code % 7 <> 0 AND units / (code % 7) < 100
SELECT count(*) FILTER (WHERE feeder <> 0 AND units / feeder > 1), count(*) FILTER (WHERE feeder = 0 OR units / feeder > 1) FROM east.usage
SELECT feeder FROM east.usage GROUP BY feeder HAVING sum(feeder) <> 0 AND sum(units) / sum(feeder) > 1
SELECT feeder <> 0 AND units / feeder > 1, feeder = 0 OR 100 / feeder > 1 OR active, active AND feeder <> 0 AND 7 % feeder = 1 FROM east.usage
SELECT count(*) FROM east.usage a JOIN east.usage b ON a.window_end = b.window_end AND b.feeder <> 0 AND a.units / b.feeder > 1
SELECT count(*) FROM east.usage WHERE (code <> 5 AND feeder <> 0) AND units / feeder > 1
SELECT count(*) FILTER (WHERE code <> 5 AND (code <> 6 AND feeder <> 0) AND units / feeder > 1), count(*) FILTER (WHERE (code = 5 OR feeder = 0) OR units / feeder > 1) FROM east.usage
SELECT count(*) FILTER (WHERE feeder <> 0 AND units / feeder = code), count(*) FILTER (WHERE feeder <> 0 AND feeder = 100 / feeder), count(*) FILTER (WHERE (code = 5 OR feeder <> 0) AND units / nullif(feeder, 0) <> code) FROM east.usage
SELECT count(*) FROM east.usage a JOIN east.usage b ON b.feeder <> 0 AND a.feeder = 100 / b.feeder
-- Calls that differ only in the type of an inner result, or of a constant.
SELECT abs(feeder)::text::numeric::text, abs(feeder)::text::interval::text FROM east.usage WHERE feeder BETWEEN 0 AND 59
SELECT concat(feeder, timestamp '2024-01-01 00:00'), concat(feeder, timestamptz '2024-01-01 00:00Z') FROM east.usage
SELECT count(*) FROM east.usage WHERE item ~ '^[0-9]+$' AND item::int > 5
