# A restarted gateway answered the status with old state

Found by the independent tester of the clients' history.

## How it showed

The status had no `latest` result, or an older `closed_until`, than another gateway had shown.

## Cause

The request passed only the control topic's barrier.

## Fix

It also passes the barrier of the job's results, and waits until the gateway has read the ledger. Otherwise it gets 503.

## Test

`JobStatusIT.answersWithCurrentStateRightAfterARestart`.

## Rejected options and cost

A status request takes one more barrier.

The first test killed the workers, and passed without the fix: the status then waits 1 s for them, which was enough to catch up.

The barriers have separate timeouts, so their waits add up. A tester saw reads of up to 17 s after a restart on two saturated cores.
In five restarts on two cores with 2 to 20 busy loops, the slowest status took 7.9 s and the slowest latest result 5.7 s, both with 200. With all brokers paused, a read got 503 after 5.1 s.
One deadline for all barriers was not built, because a starved gateway might then never answer. The 17 s are unexplained.
