# Auction bids, with the schema of the Nexmark benchmark. nexmark-bids.csv has sample records.
name: nexmark
source:
  name: bid
  columns:
    auction: BIGINT
    bidder: BIGINT
    price: DECIMAL(12,2)
    channel: VARCHAR
    date_time: TIMESTAMP
  partition_key: auction
  event_time: date_time
  watermark_delay: 1s
tables:
  side_input:
    columns: {id: BIGINT, category: VARCHAR}
    primary_key: id
error_budget: {relative: 1%, absolute: 1}
queries:
  # The five auctions with the most bids in the last 10 seconds, every 2 seconds.
  hot_items:
    sql: |
      SELECT *
      FROM (
        SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                     ORDER BY bid_count DESC) AS rownum
        FROM (
          SELECT window_start, window_end, auction, COUNT(*) AS bid_count
          FROM TABLE(HOP(TABLE bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
          GROUP BY window_start, window_end, auction))
      WHERE rownum <= 5
  channel_statistics:
    sql: |
      SELECT window_start, window_end, channel,
             COUNT(*) AS bid_count,
             COUNT(*) FILTER (WHERE price >= 1000) AS large_bid_count,
             COUNT(DISTINCT bidder) AS bidder_count,
             AVG(price) AS average_price,
             MAX(price) AS highest_price
      FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
      WHERE channel IS NOT NULL
      GROUP BY window_start, window_end, channel
  # Nexmark's q5: the auctions with the most bids in the last 10 seconds, with all ties.
  q5:
    sql: |
      WITH counts AS (
        SELECT window_start, window_end, auction, COUNT(*) AS bid_count
        FROM TABLE(HOP(TABLE bid, DESCRIPTOR(date_time), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
        GROUP BY window_start, window_end, auction)
      SELECT c.auction, c.bid_count
      FROM counts AS c
      JOIN (SELECT window_start, window_end, MAX(bid_count) AS max_count
            FROM counts GROUP BY window_start, window_end) AS m
      ON c.window_start = m.window_start AND c.window_end = m.window_end
         AND c.bid_count = m.max_count
  # q7: the highest bids of each 10 seconds.
  q7:
    sql: |
      SELECT window_start, window_end, auction, bidder, date_time, price
      FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND))
      GROUP BY window_start, window_end, auction, bidder, date_time, price
      QUALIFY RANK() OVER (PARTITION BY window_start, window_end ORDER BY price DESC) = 1
  # q13 enriches each bid from a table. Results are windows, so this counts the enriched bids.
  # Before the bids, run: ./ridethrough table load nexmark side_input examples/nexmark-side-input.csv
  q13:
    sql: |
      SELECT window_start, window_end, category, COUNT(*) AS bid_count
      FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(date_time), INTERVAL '10' SECOND)) AS b
      JOIN side_input FOR SYSTEM_TIME AS OF b.date_time AS s ON MOD(b.auction, 10) = s.id
      GROUP BY window_start, window_end, category
