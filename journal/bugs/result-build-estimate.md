# Text keys and shared aggregations exhausted the root's heap

**Found by** the independent testers of the workers and of the guards. 40,000 keys of 1,000 bytes, or 120,000 counts beside a wide query with the same key,
ended three workers of 256 MiB in turn.

**Cause.** The estimate of a build counted rows and output columns only. The build also held several copies of each text, and two `BigInteger`s for every measure of the shared aggregation.

**Fix.** A build converts only the measures that its query reads, and an exact measure has one number. `BuildEstimator` adds text, further inputs, joined reductions and bounds.
Fragments count as the job's memory until they are durable. The heap that a window needs now includes its merged input; a window just under the old limit could never get its reservation.

**Test.** `BuildEstimatorTest` compares the estimate with the live heap of six builds. The old estimate was too low for all, by up to 3.8 times.

**Cost.** Text counts five times, which is its worst case, so some windows of ASCII keys that happened to fit are now `unavailable`.

## Rows that `HAVING` drops

**Found by** an independent tester of the fixes: a window with 18,000 long keys and one result row was refused.

**Fix.** If the worst case does not fit, the root builds the tables alone, and counts the rows and text that `HAVING` or the ranking keeps before it encodes them. That attempt takes only free memory.
A first version requested the memory, which suspended the whole job where one window had been `unavailable`.

**Test.** `OversizedWindowTest.buildsWindowWhoseTextKeysAreDroppedByHaving`, which failed before. `BuildEstimatorTest` measures the tables.
