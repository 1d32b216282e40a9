# One broker on another cluster's directory deleted all input

**Found by** the independent tester of the brokers' storage, and that of the operator's tools. Within 10 s both healthy brokers had no input, and the
window stayed `unavailable`.

**Cause.** Only Raft messages named their cluster. The excluded broker still answered clients, every client took any metadata with a higher version,
and a store takes a missing topic for a deleted one.

**Fix.** Every message to or from a broker carries the cluster's ID (`MessageLink`, `ClusterTransport`). A client binds to one cluster
(`ClusterBinding`), and a store's client to that of its own disk. A broker that no peer has confirmed serves nothing (`ClientFilter`), and its store
gets neither messages nor metadata.

**Test.** `ClusterIdentityTest.clientsIgnoreABrokerOnAnotherClustersDisk` and `clientStopsWhenAnotherClusterReplacesItsBrokers`;
`ClusterTransportTest`.

**Cost.** 16 bytes for each store message, and about 25 for each ordered one. A node that reaches only one of several bootstrap brokers starts 1 s
later.
