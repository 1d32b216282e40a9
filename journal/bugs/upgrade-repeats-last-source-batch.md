# The last source batch of 0.1.0 counted twice if Kafka started under the upgraded gateways

**Found by** an independent tester of the upgrade with Kafka sources.

**Cause.** The first reader repeats that batch under its old ID. It took a partition's end in a fetch response as proof that the rest of the range was gone. A broker that has just started reports an
old end, so the rest followed as a new batch.

**Fix.** A short range counts as complete only if Kafka's offset lookup confirms the end. A new leader refuses that lookup until its end is current. An end before the
reader's position no longer counts as silence either.

**Test.** `SourceSessionTest`.
