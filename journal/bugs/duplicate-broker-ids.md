# Brokers with one ID kept one copy

**Found by** the independent tester of the operator's tools. Three brokers read one configuration file that set `id`. All were ready, but only one held input. After its crash
another took the ID with an empty store, and a window of 1,000 acknowledged records was `unavailable`.

**Cause.** Voters are addresses, and stores are IDs. The leader registered one broker, so a client took one store for a quorum. Readiness did not check that a voter's ID is registered at its address.

**Fix.**

- A store refuses a frame that is addressed to it alone if Raft has several voters.
- A voter is ready only while its ID is registered at its address. Each broker that hears from another with its ID logs an error.
- The same mistake in the store: a duplicate's empty inventory answered for a silent earlier store, which was then released. An inventory from another address than the registered one now only supplies copies.

**Rejected.** An exit of the duplicate. A broker that moves may start before its old process has stopped, and after a takeover it would be the original that exits.

**Cost.** If all voters share one ID, ingest fails until that is corrected. A duplicate still takes the ID while its holder is down; that equals one broker on an empty disk.

**Tests.** `DuplicateBrokerIdTest` and `StoreMaintenanceTest.storeWithADuplicateIdDoesNotAnswerForASilentEarlierStore`. The tester's script and its control pass on real processes.
