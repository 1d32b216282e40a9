# A deterministic fold in place of a coordinator

## Problem

Somebody has to decide who is a member and who runs which partition. An elected coordinator can be in the rack that
dies, and then its election comes before every other decision. The target leaves 1.5 s from a window's close to its result.

## Options

| option | cost |
| --- | --- |
| An elected worker sends changes, and standbys take over by themselves | Two mechanisms that must agree, an election, and one node with a connection to every other. Not built. |
| Every node folds the control topic with the same function | A takeover needs one append and one fetch, so it waits while that partition has no leader. Every node pays for every record. |

We chose the fold. A dead broker stalls the input partitions for as long as the control partition, so little is lost.

## What the log's contract forces

A record may be stored twice, out of order, or long after its writer died.

- Joins, reports, refutations and ticks carry the offset that their writer had folded. The fold ignores one whose
  subject has changed since. Otherwise a late join would replace a newer process.
- Deleted job IDs are remembered (4,096), and so are IDs that lost their name. A late copy of a losing submission would
  otherwise create a job whose topics are gone.
- The fold's clock is the sum of the forward steps of the append time. A running maximum would stand still for an hour
  after one broker's clock had been an hour ahead.
- A snapshot is appended in chunks, and the topic is trimmed only to the base of a durable one. At 1,000 workers and
  2,000 partitions it has 395 KB, naming nodes by ID.

## The cost at 1,000 workers

The first 1,000-worker simulation did not finish two seeds in 400 s. Its profiles showed work that real nodes would
also do, each for itself:

| share of the profile | cause | change |
| --- | --- | --- |
| 52% | the standby search compared every partition with every worker | it stops after 32 workers if one is suitable |
| 26%, after that | workers scanned all partitions after every control record, and 1,000 `PartitionsReady` follow a submission | a placement version |
| 6% | watches were recomputed after every record | a membership version |

One seed then took 68 s on a busy machine.

The fold of a lost rack (20 evictions, 2,000 partitions) lies on the takeover's critical path. Thread CPU time of three
consecutive runs in one JVM, the first one cold:

| | first | second | third |
| --- | --- | --- | --- |
| new standbys chosen in each eviction | 111 ms | 51 ms | 46 ms |
| chosen by the next rebalance | 35 ms | 18 ms | 10 ms |

The price is about a second without a standby, which would have been empty during that second anyway.

Still linear in the fleet: every node reads every record, so a start of N nodes costs each of them about 3N records
(a barrier, a join and a `PartitionsReady` for each). That is the first thing to batch for 10,000 workers.
