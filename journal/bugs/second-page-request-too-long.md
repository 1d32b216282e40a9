# `results` with many keys failed on the second page

**Found by** the independent tester of the clients and connectors. With 130 `--key` values, the first 50 windows were followed by status 414.

**Cause.** The client repeated the keys beside the cursor, which holds them too.

**Fix.** It sends the cursor alone.

**Test.** `RidethroughClientTest.readsAllPagesWithEscapedKeyAndEveryDigit`. The tester's script now prints all 120 windows.
