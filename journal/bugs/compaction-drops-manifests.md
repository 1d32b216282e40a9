# A power loss after a compaction dropped manifests

**Found by** a model that read the block store. No result was lost in its runs, since gateways append missing manifests again after 30 s.

**Cause.** A compaction moves manifests behind the last position marker, where a start drops them, and the old segment was deleted at once.

**Fix.** That segment stays until a marker covers the copies. Markers may use the reserved space, so a full disk still frees it.

**Test.** `StoreRestoreTest.crashAfterACompactionDropsNoManifest`.
