# An outage of the log evicted healthy workers

**Found by** a run with 600 workers. After the brokers lost power, 478 were evicted.

**Cause.** Workers reported stalled input while the stores loaded their segments. Watchers also counted a lag in the control topic while no node could advance.

**Fix.** Both ask `Log.isAvailable`, which follows the brokers' status. Asking only whether a store answers would have spared a worker that alone is cut off. Counting lag only while the watcher advances would have spared it in an idle cluster.

**Test.** `LogOutageEvictionTest`.
