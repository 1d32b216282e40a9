# One flipped bit in a ledger on Kafka kept the gateways unready

**Found by** an independent tester of Kafka as the log. The length of the leader's last batch was corrupt, and all replicas stayed in sync.

**Cause.** The leader could serve no later offset, but went on acknowledging appends. Gateways changed a leader only when an append stalled.

**Fix.** They also change the leader of a ledger that no replica can serve. The new leader lacks the later entries, which had no effect, and their writers repeat them.

**Failed attempt.** The first version also required fast answers from all brokers. On a busy machine the leader then never changed, presumably for that reason.

**Test.** `CorruptLogIT.resumesIngestAfterLastLedgerBatchHasCorruptLength`.

**Limit.** The control and results topics still stop at such a batch, with an error in the log. Their writers rely on acknowledgements, so a new leader would lose records silently.
