# A commit that Kafka loses goes undetected if all gateways restart (open)

**Found by** a review of the limits in [an earlier entry](manifests.md#left). The window then has a low count that is labeled exact.

**Why it stays.** After Kafka has lost the commit and its notices, the log holds blocks that nothing lists. A gateway that failed before its commit leaves the same records, and
its producer then sends the batch again. No node keeps other state, so none can tell the two apart. Counting such blocks would count retries twice, and an `unavailable` window would follow
every failure of a gateway. A fix needs a second durable store, which the built-in brokers are. Faults inside Kafka that lose ledger records are beyond a client for the same reason.

**Test.** `LostCommitTest`, expected to fail.
