# A repeated `table load` restored old rows, and a Kafka source outran the first

**Found by** a model that tested tables.

- A file with two versions of each key took several requests. Loaded again in a running job, its older versions won for good, because each request had a later `effective_at`.
- A job with a Kafka source joined its whole backlog with a table that nobody could have loaded yet.

**Fix.** A request can be a part of a load. With `valid_from`, the ledger stages the parts, and applies them with the last one (`StagedLoads`). A Kafka source waits until each joined table has had a request or a whole load.

Letting the highest `valid_from` always win was rejected: it would ignore a correction with an earlier date, which the manual allows.

The first version counted the keys of an abandoned load against the limit of the next, which a run with 1.1M keys showed. Each load is now counted by itself.

**Cost.** Workers hold the encoded rows of a staged load until it ends. Those of an abandoned load stay until the job's tables change again, over 10 minutes later.

**Test.** `TableLoadTest`.

## The Python package

**Found by** a model that tested clients. The fix had reached only the command line: `Client.load_table` sent a frame of over 960 kB as separate changes, with both effects.
It now sends one load. `test_applies_all_requests_of_a_table_load_at_one_time` failed before that.
