# The status reported missing input after restarts that had lost nothing

**Found by** a review of the known issues. After the workers and then all brokers had restarted, `missing_input` showed for some seconds.

**Cause.** Stores that restart together [drop their newest manifests](restored-manifests.md). A worker that then found a later manifest first reported the gap as lost panes, before the gateways had filled it.

**Fix.** It still skips such panes and retries them, but reports them only after 30 s. A missing block is reported at once, as before.

**Test.** `MissingInputReportTest`.

**Cost.** A manifest that only an open window needs, and whose second copy is lost too, is appended again 30 s later.

## A second report, in a fleet

An overloaded fleet showed `missing_input` for about 10 s, although nothing was lost. A worker had taken over from backups 2 s earlier, and its log line claimed a read quorum. Reading the code found two ways to that claim; the logs do not show which it was.

- A cursor that resumes at a backup's offset skips earlier entries, and still reported a quorum. It now never does, so only a repair or a replay confirms a loss. This fits the timing.
- A store on an empty disk counted while it was still copying. Offers now say whether the store has caught up, and the others count only if all stores have answered.

**Test.** `ReadQuorumTest`.
