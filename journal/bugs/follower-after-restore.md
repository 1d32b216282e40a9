# A subscriber kept a value that a restore had discarded

**Found by** the independent tester of the operator's tools. `results --follow` ran through a restore, and kept version 3 of a window with 200 rows. The cluster had version 2 with 100.

**Cause.** A restore reuses version numbers. The gateway sent the new version, and the client dropped it as a repeat. The dashboard had the same filter.

**Fix.** The client forgets its versions if a stream's `Start-Event-ID` differs from the ID that it sent. In the dashboard, a response replaces what was shown before its request.

**Test.** `RidethroughClientTest.subscriberReturnsLowerVersionAfterRestore` and `DashboardValuesIT.replacesVersionsThatARestoreHasDiscarded`. The mock gateway of another
client test now repeats `Last-Event-ID` in that header, as a real one does. The tester's script now ends with equal values.
