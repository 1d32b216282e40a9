# Isolated registry errors made one stray message stop a source

**Found by** the independent tester of the clients and connectors. The registry answered one request in 30 with 503, and one message had an
unknown schema ID. The job made no progress in the whole run.

**Cause.** Any failed request counted as an outage. It restarted the timeout, and the probe of 72 adjacent IDs never completed.
[Repeating the probe](lagging-registry.md) had helped only against a single failure.

**Fix.** A request that gets a 5xx status or a broken connection is sent up to four times. A timeout is not repeated.

**Cost.** A registry that is down gets four times the requests.

**Test.** `SchemaRegistryTest.rejectsAStrayIdAlthoughEveryTenthRequestFails`. In the tester's script, the job now advances after 15 s.
