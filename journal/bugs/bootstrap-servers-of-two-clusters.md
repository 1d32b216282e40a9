# A source mixed the offsets of two Kafka clusters

**Found by** an independent tester, as a lead, and reproduced by a developer. With servers of two clusters in `bootstrap_servers` and `start: latest`, 5 of 12 jobs counted
messages from before the submission, and 2 found no topic.

**Cause.** Each Kafka client selects one server. So the start offsets, or the topic's absence, came from one cluster, and the messages from the other.

**Fix.** Before a reader stores a topic or its absence, it asks every listed server for its cluster ID. If two differ, it stores nothing, and `source_error` names both.
Each lookup of offsets also checks that it has reached the reader's cluster, which covers one name with several addresses.
A reader that misses its topic or waits at a mirror repeats the check every 5 s, because an outage can move it to the other cluster.

**Test.** `KafkaMirrorIT.readsNothingWhileTheBootstrapServersBelongToTwoClusters`. On real processes, all 12 submissions now get 503, and count correctly once one cluster is stopped.

**Cost.** A listed server that neither responds nor refuses delays the opening of a topic by 2 s, and is not checked.
