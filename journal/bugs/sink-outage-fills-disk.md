# A disk that a sink's outage had filled stayed full

**Found by** a review of [the cost of keeping unwritten results](sink-outage-beyond-retention.md), and reproduced on the simulated production brokers.

**Symptom.** The sink returned and the results expired, but the brokers freed no space, so the job never published another result. With a full index instead of a full disk, the job did resume by itself.

**Cause.** A results topic was trimmed only after a new snapshot, which the [disk's reserve](results-fill-disk.md) refuses unless it is under 128 bytes. A small job thus recovered once all its results had expired; one with 13 queries never did.

**Fix.** After a snapshot has failed, the gateway trims at barriers, at most every 10 s, up to the base of the last complete snapshot that it has read. `sink_error` now says that results do not expire, and what to do.

**Rejected option.** Letting snapshots use the reserve. While the sink is down they free nothing, and would take the room of the control topic.

**Test.** `SinkOutageTest.freesAFullDiskWhenTheSinkReturns` failed before the fix. The other cases cover the full index, and a new gateway that restores the earlier snapshot.

**Cost.** None in normal operation. The recovery begins only once a snapshot was due and has failed: at most 1.5 times the retention, or 90 minutes, after the disk filled or the gateway started.
