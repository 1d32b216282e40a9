# A delayed message was rejected because of later ones in its fetch

**Found by** a model that tested the Kafka connectors. After a pause longer than `allowed_lateness`, a producer wrote one message that was 3 s late, and then current ones. It was rejected in 3 of 3 rounds.

**Cause.** A reader reports its event time before it commits. Only rows in open windows held that report, so the later rows made the late row's window final first.

**Fix.** An uncommitted late row holds the report at its time plus the lateness. Holding at its own time would have made every close wait for a commit while late rows keep arriving.

**Test.** `SourceBacklogTest.countsADelayedMessageThatSharesAFetchWithMuchLaterOnes`.
