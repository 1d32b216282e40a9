# `results` timed out on a steady slow link

**Found by** an independent tester of the clients: 250,000 rows over 16 Mbit/s never arrived.

**Cause.** An attempt's timeout covered the whole exchange. **Fix.** It counts from the last part of a body, in either direction (`TransferProgress`).

**Test.** `AttemptTimeoutTest.readsResponseThatKeepsArrivingBeyondRequestTimeout`.
