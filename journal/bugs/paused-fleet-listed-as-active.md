# A paused fleet was listed as active

**Found by** a run with 600 workers. From 200 workers on, [a pause of all of them evicts nobody](late-results-after-fleet-outage.md). The job was `waiting`, but `GET /v1/cluster` and
`ridethrough_cluster_nodes` showed every worker as `active`, and the cluster as tolerating a rack's loss.

**Cause.** Both read the membership, which only an eviction changes.

**Fix.** A gateway that hears none of its watched workers shows all workers as `failed`, as it would after the evictions in a smaller cluster. They keep their partitions, and `since` remains the time of their join.

**Test.** `FailureDetectionTest.gatewayKnowsWhileAllWorkersOfLargeFleetArePaused`. Its new assertions use the fix's method, so they were not seen failing.
