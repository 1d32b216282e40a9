# One cut link blocked a reboot, and was missing from the status

**Found by** a model that tested the replicated log. After reboots, the log waited for the link. Before them, `tolerated_rack_losses` was 1, although the leader's loss stopped the log.

**Cause.** A recovering voter needed each report directly. The status counted the voters that the leader hears.

**Fix.** A third member relays the reports, which then count for the recovery, but not as a sign of life. A loss is tolerated only if a remaining voter has links to a majority.

**Test.** `LinkFaultTest`.

The two stores could not compare their disks either, so those brokers were not ready. A third store now relays their inventories while one is not caught up, and supplies the copies (`InventoryLink`, `StoreReadinessTest`).
Trusting the third store's own comparison would need no message, but that comparison may precede the restart.
