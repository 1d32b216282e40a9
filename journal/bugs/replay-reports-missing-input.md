# Replay reported intact input as missing

**Found by** an independent tester of the revision fixes, by reading. The developer found two causes.

| cause | fix | test |
| --- | --- | --- |
| A pane whose manifest the stores had dropped was reported after 30 s. Gateways had appended it again, but a lost pane is retried only when no other replay runs. | After the 30 s the pane returns to the backlog, and is reported only if that scan lacks the manifest too. | `MissingInputReportTest.reportsNoMissingInputForDroppedManifestDuringLongReplay` |
| A scan had read a quorum, but had dropped blocks that waited for their commit, for lack of memory. If the stores were then unreachable for 10 s, that quorum confirmed a loss. | It confirms none for a pane that lacks only dropped blocks. | `UnreachableStoreTest.reportsNoMissingInputIfDroppedBlocksCannotBeReadAgain` |

Both were reproduced only in the simulation. One real run with a restart of all brokers and a replay limit passed before and after the fix, since its worker skipped no pane. The second case was not run on real processes.

**Rejected option.** Stopping the timer while there is a backlog could stall the job: flow control pauses replay until the report.

**Cost.** A lost manifest is reported one scan later.
