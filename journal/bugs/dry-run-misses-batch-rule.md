# A dry run passed records that the load rejected

**Found by** the independent tester of the clients and connectors. A file of 1,000 JSON records had an undeclared key, and lacked its summed key in
600 consecutive windows. `--dry-run` called all valid, and the load rejected 512.

**Cause.** The rules for a whole batch ran on chunks in file order. The gateway applies them again to the sorted batches of 256 panes.

**Fix.** A dry run also checks the sorted batches. The load still rejects those records, with the documented error and remedy.

**Rejected option.** Adding the absent key to the records would change the bodies by which a repeated load is recognized.

**Cost.** A dry run parses its input twice.

**Test.** `AbsentJsonColumnTest.reportsRecordsThatAreInvalidOnlyInTheirSortedBatch`. In the tester's script, the dry run and the load now agree.
