# Named tokens for teams

## Problem

Any admin token could delete any team's job, no token could be revoked without a restart of the cluster, and no log said who had changed what.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Where tokens live | The control topic, as SHA-256 hashes. Every gateway follows it already. | Files in the credentials directory: a revocation would have to reach every machine. Signed tokens: they need a revocation list all the same. |
| A control record may be stored twice | A creation names the count of revocations that its writer saw, and a revocation names the hash. | Names alone: a repeated creation would undo a revocation. Keeping revoked hashes: unbounded. |
| A barrier for each request | For every named token, except at `/metrics` and `/v1/brokers`, which must answer without the log. Ingest passes it once the request holds its producer's windows. It costs one shared read of the Raft leader, which was not measured. | Only for an unknown token, the first design: a gateway that was paused during a revocation then deleted a job for that token. It was meant to spare ingest a failover, but the ledger has the same leader. |
| Where the prefix is checked | In `AccessFilter` by path, which refuses every path that it does not know, and again in `GatewayApi`. | Only in the routes: a later route would be open by default. |
| PostgreSQL sessions | The gateway opens a `ResultSource` for each login, under a random key that it adds to the startup message. | Passing the token or the prefix to the query process, which parses users' SQL and is the less trusted of the two. |

A PostgreSQL login runs on an event loop, and so passes no barrier. After a revocation its session stays open, but every statement that reads a table or a catalog fails.

## Open

- Teams share the cluster's memory and disks.
- `SecureClusterIT` tests HTTP, the command line and psql. The dashboard lists jobs from the same filtered endpoint, but no browser test uses a named token.
