# The CPU of a reading

Unless a figure says otherwise, it is one run on 14 cores of a busy Intel VM, with 6 workers, 2 gateways, 3 brokers, the log in memory, and 8M readings/s. The unit is nanoseconds a reading, over all nodes.

## Compiler thresholds

With fewer than 1.5 cores a node, the launcher chose a threshold of 50,000 calls for the optimizing compiler, and a node that was started by hand had the JVM's 5,000.
Code that runs once for each message then stays in its profiled form for minutes.

| thresholds | age of the cluster | total | in profiled code | compiler threads |
| --- | --- | --- | --- | --- |
| 50,000 | 50 s | 280 | 79 | 32 |
| 600 | 110 s | 217 | 2 | 23 |

The ages differ, so this overstates the gain; an earlier comparison at equal ages gave 31 to 76. Every node now has the low thresholds, unless its machine has fewer cores than nodes, where they [delay the first window](cold-start.md).

## Tried, and not kept

| change | outcome |
| --- | --- |
| `Unsafe.allocateUninitializedArray` for bodies and frames | The JVM zeroes an array that does not fit its allocation buffer anyway: 6.5 before and after in the brokers. |
| hashing a body on the socket's thread, as it arrives | 6.3 before and after. The streaming form of XXH3 loses what the warm cache gains. |
| scattering each column into sorted order, instead of a gather for each block | 24.8 against 25.3 for requests of 100,000 rows, and 23.6 against 18.2 for 25,000. Its two further arrays are cold. |
