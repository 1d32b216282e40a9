# The national fleet

## The question that needs more machines

Do separate disks and networks carry 100M meters at 8M readings/s, with a surge to 32M/s, through the loss of one rack and of two?

One machine cannot answer it. Its single disk saturates at 24M readings/s with three copies of the input, and a fault tolerance of 2 writes five.
In memory, a 5-minute window of five copies needs over 170 GB. Its loopback has no limit of bandwidth, and a lost rack frees cores for the others.

The smallest cluster for this follows from the surge:

| role | need at 32M readings/s | machines × vCPUs |
| --- | --- | --- |
| brokers | 2.2 GB/s of writes, and about 70 GB in each rack, on disks with about 25 GB free | 25 × 4 |
| gateways | 0.5 cores for each 1M readings/s and three copies, also when two racks are lost | 10 × 6 |
| workers | 100M keys for three periods, with standbys, in three racks | 15 × 7 |
| producers | 1 GB/s of Arrow | 5 × 8 |
| checker | three tables of 100M meters | 1 × 8 |
