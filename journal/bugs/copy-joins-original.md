# A backup that was restored at other addresses joined the original

**Found by** an independent tester of the operator's procedures. The copies took over input partitions of the running cluster, and stopping them lost acknowledged input.

**Cause.** A broker contacted the voters that its journal names. A copy has the cluster's ID, so the leader registered it as a new broker.

**Fix.** The journal stores the broker's address. At another one, neither the broker nor its peers use that journal's members until it has heard from a leader, which it
can find only through `--bootstrap-servers`. It logs what it waits for, also with `--trust-disk`.

**Test.** `ClusterIdentityTest.copiesAtOtherAddressesDoNotJoinTheOriginal`.

**Limit.** Voters are addresses, so a backup runs only at its old ones, as the manual says.
