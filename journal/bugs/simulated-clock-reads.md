# A simulated worker spent its time reading the clock

**Found by** simulation seed 104001103 at commit dc78902d, whose revisions missed the deadline. One worker ran 64 and 16 partitions with four queries of 1 s.

**Cause.** The simulation stalls a process for 5 ms at every 401st read of its clock, which is 12 µs a read, about 500 times the real cost.
`AlternateSender` scans all unanswered batches every 10 ms, and `MergeHedger.requestHedge` reads the clock for each. From 800 batches on, a scan outlasted its interval, and the backlog grew.
That read took 96% of the worker's time. Without it, the same faults ended with all results after 28 s.

**Not changed.** By the same arithmetic, a real worker would need some 100,000 unanswered batches. Passing the scan's time to `requestHedge` would remove the read.
