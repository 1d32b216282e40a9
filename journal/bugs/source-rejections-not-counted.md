# A gateway's failure lost a source's rejection counts

**Found by** an independent tester of the core. In a rerun with six gateway kills, the status and `/late-records` had 2,400 of 2,404 late messages.

**Cause.** `CountRejections` followed `CommitSource` in a later ledger entry. An HTTP producer repeats a batch that has no answer, which repeats the count. A source never reads a committed message again.

**Fix.** `CommitSource` carries the counts, and the ledger applies both or neither. They are known in advance, because a source's commit applies only with its admitted range.

**Rejected.** Both commands in one entry of version 4 would also count an ignored commit. A batch ID from the previous checkpoints does not help:
two readers take different messages from there, and the first count need not be that of the commit that applies.

**Test.** `SourceRejectionsTest.listsAndCountsALateMessageAfterAKillThatFollowsTheCommit`, which failed without the fix. `SourceFormatsTest` opens samples of versions 2 to 5.

**Cost.** The ledger has version 5, which earlier commits cannot read, so all their nodes must stop for the upgrade. Counts that were lost before it stay lost.
