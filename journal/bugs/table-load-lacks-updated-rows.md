# A table's load ended without keys that were updated during it

**Found by** a model that tested the connectors.

**Symptom.** Keys were written again during a slow load, and Kafka compacted their earlier messages. The load ended without them, and the job's backlog was joined without their rows.

**Cause.** The load ended at the offsets that the topic had at its start, and the replacements followed those.

**Fix.** A fetch with a gap raises the load's end to that response's last stable offset, beyond which the cleaner reads nothing.

**Cost.** A load of a compacted topic also reads what was written until its last gap.

**Test.** `CompactedTableLoadTest.loadsAKeyWhoseRowIsReplacedAndRemovedDuringTheLoad`, which fails without that rule.
