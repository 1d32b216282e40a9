# A commit that Kafka lost went undetected if all gateways restarted

**Found by** a review of the limits in [an earlier entry](../manifests.md#left). The window then had a low count that was labeled exact.

**Cause.** At the time of the answer, only the ledger proved the commit: its notices followed up to 250 ms later. Even those were only compared by a worker that happened to read them.

**Fix.** On Kafka, a gateway answers once a notice of the commit is durable in the input, also for a repeat. A starting gateway reads the input beyond the offsets that the ledger names
(`LedgerAudit`), and puts the blocks and the close that it finds there into its first entry. If the ledger lacks a block, it lists one that no writer has, so the windows stay `unavailable`.
If it lacks the close, it repeats it, so that no row is acknowledged for a sealed pane.

**Rejected.**

- Counting the lost commit's blocks. The ledger has also lost the batch's identity, so a repeat would count twice.
- Leader epochs. A client cannot tell an unclean election from a clean one, so each failure of a rack with a gateway and the leader would make windows unavailable.
- Relying on workers. A replay starts at an offset from the ledger, which may follow the notice.

**Test.** `LostCommitTest` and `TruncatedLedgerTest`; 7 of their cases fail without the fix. The earlier test demanded that the rows count, and the new ones that no result is exact without them.
300 seeds passed with the simulated log declared as one that may truncate.

**Cost.** On Kafka, one more append before each answer, and a starting gateway takes no input for a job until all its input partitions have answered. Neither was measured.

**Limit.** If the input loses the batch too, the whole log equals one that never received it, and nodes store nothing else. A gateway that keeps running without having read the lost entries does not
audit. The audit gives up on a record that four reads skip.

**A later review of that limit.** Take one run in which Kafka loses a batch from both topics and all gateways restart, and another in which that batch is never sent. The gateways read the same records in both,
and the second must give an exact result. So only a record outside those topics can tell them apart. A third topic can be truncated with them. A gateway's disk may be empty after a restart, by the
fault model. Neither was built.
