# The root kept the input of served approximations

**Found by** the independent tester of the bounds, by reading. It was not seen on a cluster.

**Cause.** `QueryAssembler` kept the merged tables of each approximate window until it was exact. During a long replay they counted against the memory for current windows.

**Fix.** They are dropped once every group has been served.

**Test.** `QueryAssemblerTest`, which fails if a further approximation is kept.
