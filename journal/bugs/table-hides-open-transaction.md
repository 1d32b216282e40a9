# An open Kafka transaction hid a table's later changes, and the status showed no lag

**Found by** a model that tested the connectors. A producer left a transaction open in a table's topic, and another committed a change behind it. 30 s later, exact results joined the old row, with no problem and `unread_offset_count: 0`.

**Cause.** The reader took the last stable offset for the end, and committed the topic's ends only with a message.
The lag was also 0 during a reload, and during the replay after a takeover. A first load that a transaction held said only "is loading".

**Fix.** `OpenTransactionCheck` looks behind a transaction, and `table_error` names a committed message that waits there; see [the design](../kafka-tables.md#open-transactions). `table_loading` names a transaction that holds a load.
A change of the ends alone is committed every 2 s, also during a replay or a wait for a schema. A reload counts its whole topic as unread.

**Cost.** The messages of a transaction that lasts over 1 s are fetched twice. The table still waits for the transaction, as every `read_committed` consumer does.
A warm first load of 400,000 keys took 0.63 to 1.68 s, against 0.76 to 1.73 s before, and one of 1,000 keys 0.25 to 1.04 s, against 0.36 to 0.56 s: six runs each, in alternating clusters, at a machine load of 34 to 47.

**Rerun.** On real processes, the open transaction alone gave a lag of 1 and no problem. `table_error` came 3.3 s after the change, and was gone, with the row current, 5 s after the abort.

**Tests.** All seven cases of `TableLagTest` failed before. `OpenTransactionCheckTest` and `TableStatusTest` came with the fix. The lag during a wait for a schema has no test.
