# The new ledger format halted the old gateways of a rolling upgrade

**Found by:** the developer of the Raft fixes, in a `cluster restart` from the previous release under load.

**How it showed:** after the first gateway had restarted, every other one halted with `ledger record has version=3`.

**Cause:** the fix of [repeats](repeat-with-corrected-content-type.md) raised the format, and a new gateway wrote it at once.

**Fix:** a new gateway writes version 2, with a last byte that names its newest version and that the old release ignores. Once every member gateway has written such an entry,
or if no ledger has an entry of an earlier release, it writes version 3. Until then the state machine keeps the rules of version 2, and only old gateways write snapshots.

**Test:** `RollingUpgradeTest`.

**Cost:** the fixes that need format 3 take effect only after the last gateway's restart. An old gateway that is out of the cluster at that moment halts when it returns.
