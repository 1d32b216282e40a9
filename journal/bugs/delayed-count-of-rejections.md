# A delayed ledger entry counted a batch's rejections twice

**Found by** a model that tested the core under cut links.

**Symptom.** A gateway was cut off from the brokers for about 20 s, and its producers retried on another. `/late-records` and the status then showed 17,394 late records for 17,377. The results were right.

**Cause.** The gateway repeats its last entry until the ledger has it. The ledger recognizes a repeated count only among the latest 4,096 batches, and more had passed.

**Fix.** A count names the ledger's newest counted batch at the time when the gateway checked its responses. The ledger ignores the count if that batch has left its 4,096, and a gateway that still has the request checks again.
The command has a new tag in ledger version 7. A first form changed the existing command and the snapshot, and the stored samples of that version then did not open.

**Test.** `RejectionCountTest.countsARetryOnceIfTheFirstCountArrivesAfterThousandsOfOthers` counts 2 for 1 without the rule. Two earlier forms of it passed without the rule, because they cut the link before the commit.
