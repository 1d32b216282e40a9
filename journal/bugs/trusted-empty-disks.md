# Two empty brokers with `--trust-disk` founded a cluster beside the intact log

**Found by** an independent tester of the operator's procedures.

**Symptom.** Two of three disks were lost, and the brokers were started with `--trust-disk`, the intact one last. The first two became ready without any job, and the third exited at every start. Its disk stayed unchanged.

**Cause.** After 5 s, the option overrode the wait for a silent broker, also when no running broker had a log.

**Fix.** While all running brokers are empty, they wait for every listed one. Old disks still do not wait, since resuming without a voter is the option's purpose. The manual now gives the order.

**Test.** `VoterRecoveryTest.trustedEmptyDisksWaitForTheIntactOne`.

**Cost.** To begin again after the loss of all disks, every listed broker must run, as for a new cluster.
