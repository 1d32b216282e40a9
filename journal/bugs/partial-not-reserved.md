# A partition's partial was built without a reservation

**Found by** reading the code, and by seed 5 of `RandomLargeJobsIT`, in which a partition's `CUBE` ended its worker.

**Cause.** A job reserved 1.25 to 2.5 times its largest partition for any step. A partial of all keys allocates up to 3.2 times the partition, and the output of a pushed plan has no bound.

**Fix.** `PartialEstimator` is asked first, and a pushed plan asks again after each slice, whose size now follows the free memory. A required partial makes the worker free memory, and an early one is skipped.
In five shapes of query, the estimate is 0.83 to 1.24 times what the partial allocates.

The buffers of early merges, hedges, second standbys and shards were read for the same mistake. Hedges, standby copies, early windows and sent deliveries were counted.
Four were not, and now are: a partition's early partials, those that wait for their emission, its cached ones, and the root's merges that wait for their hints.

**Test.** `PartialMemoryTest`. No test covers the four counts.
