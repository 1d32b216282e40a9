# Modules and packages

**Problem.** `core` had 51,000 lines. One of its packages had 101 files and another 49, so every class in them could reach every other. Most tests of the broker and the gateway
were in `simulation`: the broker's own module had 14 test methods.

**Decision.** `core`, `gateway` and `worker` are modules, and the two large packages are divided along the graph of their classes' references, so that no cycle remains.
The simulated environment is the module `simulator`, which depends only on `core`.

| obstacle | resolution |
| --- | --- |
| Workers write result records, and gateways relay merge messages. | Both codecs are in `core`. |
| The ledger's state refers to its tables, and those refer to its commands. | The commands are a lower package, `entry`. A single `ledger` package cannot be free of cycles. |
| Segments referred to `AggregationState`, which encodes them. | The interface `SegmentOwner`, with one implementation, so calls stay monomorphic. |
| Vectors referred to a batch, and so to its segment. | The superclass `QueuedRows`. |
| The simulator created the broker's client, and knew the worker's class. | A factory for log clients, and `Agent.setJobFailureListener`. |
| Tests of `sql` ran operators, and tests of the worker plan SQL. Maven refuses such a cycle. | The tests that execute queries moved to `worker`. |

**Rejected.** Test JARs for the shared fixtures. The launcher builds without compiling tests, and the simulation's main code needs the same classes.

**Cost.** About 650 declarations became public. Java has no visibility between a package and everything, short of its module system.

**A mistake.** The new factory was also installed for seeds without brokers, which broke every seed on the model of the log until `SimulationTest` ran.

**The simulation's default.** Three of four seeds now use the production brokers. The model stays, because only it makes a replica skip or repeat records on demand.
`SimulationTest` runs its 200 seeds on both. Its five regression seeds have not been converted to directed tests, so they may no longer reach their bugs.
