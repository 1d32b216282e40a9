# `start: latest` skipped a topic that was created during a restart

**Found by** an independent tester of the Kafka connectors. The topic did not exist at the submission, and was written while all gateways were down. 150 of 400 messages counted.

**Cause.** Only the reader's memory knew that the topic had been missing.

**Fix.** The ledger records that, in format 3, before the submission is answered.

**Test.** `SourceStateTest.readsATopicThatWasMissingFromItsStart`.
