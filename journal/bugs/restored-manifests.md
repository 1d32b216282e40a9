# After a restore, an old manifest sealed a reopened window

Found by an independent tester of the brokers' storage.

**Symptom.** Four brokers were backed up one after another, and a window closed before the last copy. After the restore, its exact result
counted 1,519 of 2,000 acknowledged rows.

**Cause.** The last store held the manifests of a close that the restored ledger lacked, and repair spread them. Nothing tied a manifest to
the history of the Raft log.

**Fix.** Every second, a store appends a checkpoint with a linearizable Raft position. At its start it asks whether the log still includes
that position, and omits the manifests and notices after the last one that it does. Gateways repeat the valid ones. A node without a leader
that has confirmed its history sends no appends, so a gateway that ran through the restore cannot add old manifests.

Dropping all manifests after a reboot would have been simpler, but their replacements come at the end of the log, so every replay would read
to there. Time stamps would have depended on the clocks.

The cost: segment version 2, and a Raft commit and a small write each second on each busy store. If all stores of a partition restart
together, the manifests of the last second wait for the gateways' next repetition. Segments of version 1 have no checkpoints, so a backup
from an earlier release must be simultaneous.

A tester found that this stalled revisions: no gateway repeated the dropped last manifest of a finished window. `Sealer` now repeats the last
closed pane of a waiting round (`LatenessTest.revisesWindowAfterTheLogHasLostItsLastManifest`). That missed open longer windows, which read
such panes too. So every gateway also appends each retained manifest once more after 4 to 8 s, and the latest ones when it starts (`DroppedManifestTest`).

**Test.** `StoreRestoreTest`, which fails when the checkpoints are ignored.

An independent tester of all fixes together got a final count of 3,693 for 2,400 rows after a restore. `isDerived` knew only version 2, so continued revision manifests survived. `RecordFragmentTest.marksContinuationsAndFragmentsAsDerivedFromTheLedger` covers that.
