# A repair gave up behind a corrupt offset

One seed in 4,000, on the model of the log, reported four seconds of input as lost although every committed record had an intact copy.

In that model, as in Kafka, a flipped bit in an offset made the cursor skip ahead. `RepairReader` therefore started again at the first offset that it had not read intact.
A failed append had left a record that was intact on no replica, so that offset never advanced, and the records behind the corrupt offsets were never reached.

The block store cannot do this: an entry's checksum covers its offset, and its cursor is positioned by entry IDs. The defect modelled Kafka as the log, which is gone.
So the defect `CORRUPT_OFFSET` and the repair's rounds are removed. Their test now corrupts one copy of every record and skips another.
