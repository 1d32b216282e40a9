# A broker that was cut off from the others stopped ingest

Found by an independent tester of durability.

**Symptom.** The gateway still reached the broker, and the job got 429 at `max_log_size`, while the healthy brokers held 2 MB.

**Cause.** The store took appends but learned of no trim, and gateways take the largest store's size.

**Fix.** A store without contact with a leader reports no usage, like a dead one.

**Test.** `StoreClientTest.reportsUsageWithoutStoreThatLearnsOfNoTrim`.
