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
