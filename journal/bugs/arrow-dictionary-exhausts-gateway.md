# Small Arrow requests with a dictionary ended a gateway

Found by the independent tester of guards and limits.

## How it showed

Four concurrent requests of 2.6 MB decoded to 200 MB each.

## Cause

The reservation followed the size of the body.

## Fix

The parser reports strings before it copies them, and `ExpansionMemory` grows the reservation, waits, or refuses.

## Test

`IngestOverloadIT.refusesAnArrowRequestWhoseStringsExceedTheHeap`. Its fixture, written by Arrow's JavaScript library, has 250,000 rows that refer to one string of 1,000 bytes.
