# A lost block stops trimming (open)

Found by a reading of the manual. `LostInputTrimmingTest` shows it, and is expected to fail.

A window with a block that is on no replica never becomes final. Input is trimmed only as a prefix, so the log grows until ingest answers 429.

Two fixes were considered, and neither was built:

- Giving up the window deletes its other acknowledged blocks. A block also counts as lost while its disks are only away, and
  `LostInputTest` requires the exact result once one returns.
- Trimming around the window needs ranges in the ledger, in the brokers' metadata and in the workers' floors. Kafka cannot do it at all.

A second review considered giving up the window only when the log is nearly full. But a loss is reported after read timeouts, so also in an outage, and the report stands while the workers are down, which is
when the log fills. That would delete intact input, whereas 429 deletes nothing.

The job's state is `degraded`, and `missing_input` names the window.
