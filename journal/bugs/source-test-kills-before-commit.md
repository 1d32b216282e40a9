# A test of the Kafka source failed now and then

**Found by** a run of `KafkaSourceIT` on an overloaded machine. After a truncation, the expected gap was never reported.

**Cause.** The test killed the gateways as soon as a marker was listed as rejected, but a source lists rejections before its commit. Without that commit the truncation removes nothing that the
job has counted, so there is no gap. That was inferred from the code; the logs do not show commits.

**Fix.** The test waits for a second marker, whose batch follows the commit of the first.
