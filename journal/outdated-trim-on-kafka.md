# After Kafka restarted its offsets, a paused gateway's old trim could delete new blocks

**Found by** a review of the limits in [an earlier entry](manifests.md#offsets-that-restart).

**Cause.** A trim named only an offset, which the regrown log had given to newer records.

**Fix.** A trim of the input also stops at the first record whose pane it has not released. It fails if that lookup is more than five request timeouts old.

**Test.** `KafkaLogTest.keepsInputThatIsNewerThanAnOutdatedTrim`.

**Cost.** One more request for each trim.

**Limit.** Kafka's request to delete records takes no condition. So the old effect remains if the request itself is held up, after the check, for as long as Kafka needs to lose the log and to regrow it.
