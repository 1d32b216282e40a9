# The generator and the oracle

**Problem.** A benchmark must check every answer at 8M readings/s, on the machine that also runs the cluster. One
5-minute window at that rate is 2.4 billion readings, or 77 GB as Arrow, so the input cannot be kept.

| option | verdict |
| --- | --- |
| Keep the input and evaluate it afterwards | Too large, as above. |
| Add each batch to the oracle as it is acknowledged | Needs a lock or a table per producer, and cannot take back or set apart rows whose outcome turns out to be unknown. |
| Make a batch a pure function of (seed, producer, sequence), and regenerate it | Chosen. The history of a run is then only the rejections. Another machine can compute the truth for batches that it never sent. |

Only the chosen option was built.

**No table per meter.** A meter's feeder, base load, solar panel and charger are bit fields of a hash of its ID. The
tables that remain take 280 KB at any number of meters.

**Random order.** Real meters report in a cycle. A fixed cycle would let an engine that numbers keys on first sight walk
its state sequentially, and so flatter it. Each reading draws its meter at random instead. The price is that a 10-second
window at 2M readings/s holds 89% of the 9M meters (1 - e^-2.2), not all.

**The oracle's table** is one `long` per meter, holding the sum and the meter's first district, so a reading costs one
cache miss. Meters that change district overflow into a hash map. To check an approximate ranking, the oracle needs the
true value of any listed key. It keeps every key within two tolerances of the 20th value, since no valid ranking can list
another.

**Failover.** A fixed request timeout is either slow for a frozen gateway or multiplies the load when the brokers stall
for some seconds. A producer therefore leaves a slow attempt open and, after 1 s, starts another on the next gateway, with
at most one open attempt per gateway.
