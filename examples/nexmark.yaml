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
