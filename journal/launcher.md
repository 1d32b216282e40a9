# Building, starting and sizing the processes

All figures come from one 32-core machine that other work kept at a load average of 50 to 180, with one run each.
Wall times are therefore upper bounds.

## The build behind `./ridethrough`

Running from `target/` has two faults: a rebuild rewrites jars under a running cluster, and an integration test that
calls the launcher would start Maven inside Maven on the same directories. So `tools/build` copies the sources to
`.build/work`, builds there, and moves the result to a directory named after a checksum of the sources. Modification
times were rejected as the staleness test, because they miss a deleted file. A first build took 13 s with the
dependencies cached. That directory is also the content of the release archive, so both run the same script.

## Start-up cost

CPU seconds used by one node until a default cluster was ready:

| Compiler | Broker | Gateway | Worker | Wall time of `cluster start` |
| --- | --- | --- | --- | --- |
| Tiered (default) | 13.6 | 8.9 | 7.2 | 17.7 s |
| C1 only | 7.1 | 4.9 | 3.9 | 10.6 s |

Eight nodes thus need about 80 or 43 CPU seconds, and the first `demo` on two shared cores took 64 s to start its
cluster. With C1 only on such a machine it took 30 s, and showed its first result 51 s after the command; the load from
other work was also lower in that run. The first two windows were 9.0 and 5.4 s late, and the next two, after a rack
was killed, 2.7 and 1.8 s. C1's cost in throughput was not measured, so it applied only above three nodes per core.
It was [measured later](cold-start.md#four-cores), and on at most four cores C1 only now applies from two nodes per core.

A class-data archive was not tried. It must be created on the user's machine, so it would not shorten the first run.

## A worker's memory

The limit is 256 MB resident for a worker with a small share. Peak resident size on the Gridwell job:

| Workers, load | JVM options | Peak |
| --- | --- | --- |
| 6, 20,000 readings/s, 90,000 meters | 10 GB maximum heap, huge pages | 249 MB |
| The same run | 128 MB heap, no huge pages, 2 processors | 197 MB |
| 200, 200,000 readings/s, 900,000 meters | As sized by `cluster start`: about 320 MB heap, C1 only | 144 to 199 MB, median 155 |

The heap was only 45 to 72 MB of the first two. Class metadata (37 MB), compiled code (20 to 24 MB) and G1's tables (37 to
61 MB committed) do not shrink with the share. With a large maximum heap the margin is thin, so set `-Xmx` where the
limit matters.

The 200 workers started in 71 s and stopped in 3.7 s. Each used 5 to 6% of a core. With the load average at 181, all
readings were acknowledged, but there was a 10 s interval without an acknowledgement, two requests failed with status
500, and workers were evicted 41 times while running. That run was not repeated on a quiet machine.

## Finding a node again

A process ID alone may have been reused after a reboot, and Java reports a zombie as alive, which is common in a
container whose first process collects no children. The launcher therefore also requires the node's `--data-dir`
argument on the command line. That path is derived from the directory's current location, so `cluster stop` on a copy
cannot kill the original.
