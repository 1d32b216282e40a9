# A lost block stops trimming (open)

Found by a reading of the manual. `LostInputTrimmingTest` shows it, and is expected to fail.

A window with a block that is on no replica never becomes final. Input is trimmed only as a prefix, so the log grows until ingest answers 429.

Two fixes were considered, and neither was built:

- Giving up the window deletes its other acknowledged blocks. A block also counts as lost while its disks are only away, and
  `LostInputTest` requires the exact result once one returns.
- Trimming around the window needs ranges in the ledger, in the brokers' metadata and in the workers' floors. Kafka cannot do it at all.

A second review considered giving up the window only when the log is nearly full. But a loss is reported after read timeouts, so also in an outage, and the report stands while the workers are down, which is
when the log fills. That would delete intact input, whereas 429 deletes nothing.

A third attempt built the variant that waits for `results.retention`. Once a loss had been reported for that long and a later window had finished, a gateway
marked the window as finished in the control topic only. In the simulation, with a retention of 2 minutes, the log was trimmed and the window stayed `unavailable`. It was not kept:

- When a replica returned in time but the worker was down, the report stood, and the gateway deleted the complete input of the window.
- When a replica returned later, no exact result followed. One broker that is down and one corrupt copy are within the fault model, and a backfill's retention may be minutes.
- `missing_input` no longer named the window, and its `reason` still promised an exact result.

A safe decision needs proof that every replica has answered and lacks the block. The `Log` interface has none: a cursor that is idle looks the same.
On a log that is trimmed as a prefix, the test also contradicts `LostInputTest`, which requires the window's first block to stay at its offset in the same situation.

With Kafka gone, the block stores could keep ranges, and workers already replay only the panes of unfinished windows. Trimming around the window is thus the fix that needs no guess.
It still needs ranges in `ManifestTable`, whose 500,000 entries would otherwise end ingest, in `BrokerMetadata.Topic`, and in `WindowProgress`. It was not built.

A fourth review read the code for two more options, and built neither:

- A command with which the operator gives up the window needs no guess. But a finished window moves `exact_until` and `final_until`, so the control and results topics would need a third state beside exact and unfinished.
- Deleting only the later blocks from the stores changes no result. But the ledger's manifests would still fill, so it only postpones the stall.

The job's state is `degraded`, and `missing_input` names the window.

A fifth review looked for a proof of the loss in the brokers' status, such as all stores being live and current while the worker repeats its report. The report still comes from read timeouts, so intact input could be deleted.
Trimming around the window would not suffice either: a daily total needs all of that day's input for its exact result, since no checkpoint can pass the lost block.
The operator can already take the decision without a new job. `job update --discard` with a changed query releases the input and ends `missing_input`, and deletes that query's results
(`trimsOnceTheQueryOfTheLostBlockIsDiscarded`). The stall itself stays open.
