# Four unread records in a test of the store

A reading of the journal found this untraced failure of `StoreClientTest`, from [a reverted experiment](../kernel-second-pass.md).

The test of resuming at an offset fails in the same way with 18 of 300 seeds, once with exactly four records. In all 18, the store in the
reader's rack lacked entries that were durable on the other two, and that repair had yet to copy. The cursor then waits 20 ms before it changes
its source, and the test allowed 20 ms in all. Every record arrived within 40 to 60 ms, so nothing is lost, and the product is unchanged.

`StoreClientTest.resumesAtOffsetWhileLocalStoreLacksEntries` runs some of those seeds. The experiment itself was not repeated.
