# A table's load started again and again while its topic's retention ran

**Found by** a model that reviewed the proof of a load, from the code. A test on a real Kafka then showed it: with the oldest message deleted during each load, five of five loads were repeated.

**Cause.** A load of a compacted topic was accepted only if every loaded key still had a message afterwards, or, without memory for the keys, if every message remained. A retention breaks both.

**Fix.** A repeated load [reads the tombstones first](../kafka-tables.md#missed-deletions-without-a-clock), and is accepted if it has applied them. The test now needs two loads.

**What remains.** If the tombstones exceed a quarter of the reader's memory, or Kafka compacts messages that were written during the load before the load has reached them, the earlier proofs apply, and can fail each time. `finishesALoadAlthoughEachAttemptMissesADeletion` is expected to fail.

Deleting the keys that the second pass misses was examined again, on paper, and dropped. A tombstone that is written and removed during a load leaves no key or time to delete by, and one beyond the load's end leaves a gap that starts the next load.
A fix needs a second reader at the topic's end, which keeps the tombstones during the whole load.

**Cost.** A repeated load of a topic without gaps fetches it twice instead of once. One with gaps fetches it twice as before, or three times if the new proof fails.

**Tests.** `TableTopicReaderTest.finishesALoadOfACompactedTopicWhoseOldestMessagesKeepExpiring` failed before. `repeatsAReloadDuringWhichARowAndALaterTombstoneAreRemoved` and `TombstoneIndexTest` check that the proof accepts no missed deletion.
