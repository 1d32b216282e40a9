# A voter that received no blobs counted as a copy

**Found by** a model that read the replicated log. `tolerated_rack_losses` stayed 1.

**Cause.** A voter had to hold the blobs of only one log index, that of its start.

**Fix.** It also stops being ready once a blob has been missing for 5 s.

**Test.** `LinkFaultTest.toleratesNoLossWhileAVoterReceivesNoBlob`. `StatusAccuracyTest` checks the status under random faults, by destroying as many disks as it tolerates.
