# A full store could refuse the manifests that would free it

Found by a reading of the journal.

**Symptom.** It had not been reproduced. In a test, a full store still took small blocks.

**Cause.** The reserve was open to any batch up to 256 KiB. So small blocks could use it up, and a manifest in one frame with large blocks
was refused.

**Fix.** Manifests have frames of their own, and only batches without blocks may use the reserve. The earlier test, which expected any small
record to be stored, was replaced.

**Test.** `StoreCapacityTest.fullStoreTakesManifestsButNoBlocks`.
