# A delayed submission created a cancelled job again

**Found by** the review of [the proofs](../proof-repeated-requests.md). A proxy can deliver an abandoned attempt after the client's retry has succeeded and its job has been cancelled, on a connection that is still open.

**Fix.** The Java client and the CLI send one random `Submission-Id` with all attempts. Its hash, with the name, is the upper half of the job's ID. The control state already keeps the latest 4,096 deleted IDs, so a gateway answers 404 if one has that half.
The whole ID cannot be derived from it: an attempt that loses the race for the name deletes the topics of its ID.

The other writes of these clients already had `Job-Id`. They also cannot have a first request overtaken: the producer and `ingest` send their first batch alone.

**Tests.** `ProducerRequestsIT`, `JobIdentityTest`.

## A gateway that pauses after its check

**Found by** a model that tested the core. A gateway was paused between that check and its append. The retry succeeded on another gateway, the job was cancelled, and the first gateway then created it again.

**Fix.** The control state machine applies the same check to the record, so no pause can separate the two, and the attempt gets 404. A flag in the record keeps the replay of earlier records unchanged.

**Test.** `DelayedSubmissionTest`.
