# After Kafka restarted its offsets, a paused gateway's old trim could delete new blocks

**Found by** a review of the limits in [an earlier entry](../manifests.md#offsets-that-restart).

**Cause.** A trim named only an offset, which the regrown log had given to newer records.

**Fix.** A trim of the input also stops at the first record whose pane it has not released. It fails if that lookup is more than five request timeouts old.

**Test.** `KafkaLogTest.keepsInputThatIsNewerThanAnOutdatedTrim`.

**Cost.** One more request for each trim.

**A request that is delayed after the check.** Kafka's request to delete records takes no condition. But the ledger fixes a trim offset before any request names it, and voids commits below it. So
gateways no longer reset that offset, and fill the partition with empty notices up to it (`OffsetPadder`). `LostInputTest.keepsInputThatADelayedTrimFindsAfterOffsetsRestart` fails without that.

**Limit.** Ingest waits for the padding, so a partition that is over a million records short still resets its offset. Kafka refuses a trim beyond the end, so the request would have to stay in
flight for a million appends to that partition.
