# An empty store counted as a copy

**Found by** a model that tested the replicated log. Of five brokers, two held an entry and crashed. One returned on an empty disk. The problem `brokers_down` disappeared,
the other was given up after 2 minutes, and the status invited the operator to replace the last copy.

**Cause.** Drains, readiness, read quorums and the status each counted only silent stores. A store that answered was taken to hold all that it had acknowledged.

**Fix.** All four use [one rule](../store-integrity.md), which also counts stores that may have lost entries. A new ID at a broker's address counts as an empty disk too.

**Test.** `StoreIntegrityTest`: empty and old disks, with and without a reboot, and another ID at the same address.

**Cost.** One write of 16 bytes to `/dev/shm` for each sync. A broker that reboots within 2.5 minutes of another's failure is not ready until that one returns or is removed.
