# The Helm chart ran no warm-up

**Found by** the model that wrote the chart, which listed it as a known issue. Without a warm-up, first results have taken up to 7.9 s.

**Cause.** `cluster warm-up` reads the data directory of nodes that `cluster` has started, and pods have none.

**Fix.** `cluster warm-up-remote` takes a gateway's URL, and waits for a number of nodes. The chart runs it in a Job for each revision. A hook would make `helm install` wait for all pods, and fail with the warm-up.

**Tests.** `ClusterWarmUpTest` checks the wait. Outside the tests, the command ran with a heap of 256 MB, started before a local cluster with TLS, and warmed it up; `helm lint --strict` passed. **No Kubernetes has run the Job.**

**Cost.** One pod of 1 GiB, while the nodes start. Pods that restart later get only their own warm-up.
