# One request's expressions ended each gateway

Found by the independent tester of guards and limits.

## How it showed

With 48 filtered sums, a request of 2.5 million records ended a 1 GB gateway with `OutOfMemoryError`.

## Cause

A reservation is clamped to a share of the pool, and the limit on values counts only source columns.

## Fix

`ExpansionMemory` reserves the derived columns and computed text before they are stored. A request that needs more than the whole pool gets 413.

## Test

`IngestOverloadIT.refusesARequestWhoseExpressionsExceedTheHeap`.

## Rejected options and cost

429 would make the client repeat a request that can never fit.
