# An early result joined merges of different rows

**Symptom.** A job was suspended with `the inputs have rowCount=2484 and rowCount=2483`. Simulation seed 845 found it.

**Cause.** A query with a distinct count or a percentile beside another aggregate joins the tables of two operators, which must have the same groups.
After a row that followed the early close, the root built a result as soon as one operator had merged again, with the other's earlier merge.

**Fix.** `EarlyResults` builds only from merges with equal digests. `EarlyMergeTest.joinsOnlyTheEarlyMergesOfTheSameRows` failed without it.
