# An empty broker founded a cluster of one

**Found by** a review of the fault model, which excluded the case. The first broker of a grown cluster, on an empty disk and with its first options, acknowledged records that were then lost.

**Cause.** An empty directory was taken as the request for a new cluster.

**Fix.** `ridethrough log create` is that request. It is no option of the broker, since the option would stay in its service file. The launcher makes the request unless the broker has a witness file.

**Test.** `BrokerCommandTest`.

A script that starts a single `broker` by hand needs `ridethrough log create --data-dir DIR` before the first start.
