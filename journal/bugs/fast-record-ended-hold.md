# One record from a fast clock ended a producer's hold

**Found by** a model that tested ingest. After a stall of 6 s, one record that was 30 s fast made about 500 of 2,080 records `late`.

**Cause.** A time counts once two records agree on it, or once the clock agrees with a real-time stream. `EventTimeTracker` tested only whether the *previous* batch had been real-time, however long ago.
It then advanced to the clock, or to the batch's largest time.

**Fix.** The clock is a witness only for a batch of one record, which is itself within 2 s of the clock, and only up to the clock less the previous batch's lag. The last condition protects a producer that is steadily 1.8 s behind. Kafka partitions use the same tracker.

**Cost.** A batch of several records now reaches its second-largest time, and no longer its largest. If only its last record is past a window's end, that window closes one batch later.

A record that is alone in its batch, and whose wrong time is within 2 s of the clock, needed [a further fix](single-record-after-stall-ended-hold.md).

**Tests.** `ProducerProgressTest`.
