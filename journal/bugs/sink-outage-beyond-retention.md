# A sink outage beyond the retention lost results

Found by the author of the list of promises, as a contradiction: "the final one is always written", but only "within `results.retention`".

**Symptom.** With a retention of 3 s and a topic that refused messages for longer, the window's result never reached the topic.

**Cause.** The sink's position is in the user's Kafka, and expiry did not know it.

**Fix.** The barriers of a job with a sink carry the publication time of the first version that the sink has not committed, and expire only earlier ones. A
gateway without the sink knows no position, so its barriers expire nothing. An outdated position is safe, since it only keeps more.

**Rejected option.** Lowering the barrier's existing clock field needs no new record kind, but races with an update that shortens the retention.

**Test.** `KafkaSinkIT.writesFinalVersionAfterAnOutageLongerThanTheRetention` was an expected failure. It waited for the expiry during the outage; it now
requires that none happens until the sink has written the result. `ResultIndexTest.expiresAResultOnlyOnceTheSinkHasItsFinalVersion` covers outdated positions.

**Cost.** A sink that is never repaired makes results accumulate, until the gateway's heap or the brokers' disks pause ingest.
