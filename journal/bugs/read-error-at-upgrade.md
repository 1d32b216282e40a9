# One unreadable segment stopped the upgrade

**Found by** the independent tester of the operator's tools. With EIO on one segment of one of three replicas, that broker exited at each start, and the cluster stayed down.

**Cause.** Any `IOException` of the scan or the copy ended the process, and the copy needs every broker's inventory.

**Fix.** An unreadable segment or partition directory counts as a corrupt end of that replica, also before intact segments: the cause may be a permission, so the only replica
is refused instead of given up. A read error during the copy causes a new scan. An unreadable `meta.properties` counts as a malformed one.

**Cost.** The readable batches of such a segment are not used, so two replicas with a read error are refused.

**Tests.** `CopyPlanTest.toleratesAnUnreadableFileOnOneBroker` and the two after it.
