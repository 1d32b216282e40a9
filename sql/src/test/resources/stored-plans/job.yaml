name: stored
source:
  name: events
  columns: {id: BIGINT, ts: TIMESTAMP, tag: VARCHAR, amount: BIGINT, price: "DECIMAL(6,2)"}
  partition_key: id
  event_time: ts
error_budget: 1%
queries:
  keys_only:
    sql: |
      SELECT tag
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      GROUP BY window_end, tag
  no_keys:
    sql: |
      SELECT window_time, AVG(price) AS mean, MAX(ts) AS newest
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' MINUTE))
      WHERE amount > 0 GROUP BY window_start, window_end
  joined:
    sql: |
      SELECT COUNT(DISTINCT id) AS ids, tag, MIN(amount) AS least_amount, COUNT(DISTINCT amount) + SUM(amount) AS mixed
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      GROUP BY window_end, tag HAVING MAX(price) > 1.5
  shared_measure:
    sql: |
      SELECT tag, SUM(amount) AS total
      FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND, INTERVAL '1' MINUTE))
      GROUP BY window_end, tag
  local_ranking:
    sql: |
      SELECT id, tag, SUM(price) * 2 AS doubled, COUNT(*) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      GROUP BY window_end, id, tag
      QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, tag ORDER BY SUM(price) DESC) <= 3
  root_ranking:
    sql: |
      SELECT UPPER(tag) AS label, ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY AVG(amount), COUNT(DISTINCT id) DESC) AS n
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      GROUP BY window_end, tag HAVING COUNT(*) > 1 QUALIFY n <= 2
