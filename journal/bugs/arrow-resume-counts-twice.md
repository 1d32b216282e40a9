# A resumed Arrow load counted its batch in flight twice

Found by the independent tester of the ingest fixes.

## How it showed

`ingest` was killed with a batch in flight, and an update added a column that the file has. The resumed load gave 2,000 rows for 1,000.

## Cause

The batch was encoded with the new column. Another body is another batch to the gateway.

## Fix

The progress file keeps a checksum of the bodies in flight, and a resumed load fails if they differ.

## Test

`RepeatedLoadTest.refusesArrowBatchInFlightWhoseRecordsGainColumn`.

## Rejected options and cost

Such a load cannot be resumed. Encoding it with the old plan would leave the added column NULL.
