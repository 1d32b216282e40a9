# The job of the HTTP examples: views of each page in every minute.
name: page_views
source:
  name: views
  columns: {user_id: BIGINT, page: VARCHAR, ts: TIMESTAMP}
  partition_key: user_id
  event_time: ts
error_budget: 1%
queries:
  views_per_minute:
    sql: >
      SELECT window_start, window_end, page, COUNT(*) AS view_count
      FROM TABLE(TUMBLE(TABLE views, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
      GROUP BY window_start, window_end, page
