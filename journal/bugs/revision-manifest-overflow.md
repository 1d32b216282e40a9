# Steady late records halted every gateway

Found by the independent tester of guards and limits.

## How it showed

With daily windows and a revision each second, a revision manifest passed 1 MiB after about 55,000 late series. Every gateway halted on that append, again after each restart.

## Cause

Each revision manifest listed all late blocks of the open pane, and one pane's manifest could not be split. So the log also grew with the square of the revisions in a pane.

## Fix

A revision manifest continues the previous one, and starts at the pane only while a round is overdue. Any manifest or notice beyond a log record is written as fragments. Both are version 3 of the input records.

## Test

`LatenessTest.listsOnlyNewLateBlocksInEachRevisionManifest` and `RecordFragmentTest`.

## Rejected options and cost

Fragments alone would have turned the halt into a full log, at a megabyte a second for each log partition. A worker that misses a continuation waits up to 8 s for a whole manifest.

At first the checksum did not cover the version, so a bit flip from 2 to 3 passed. `LostInputTest` showed that.
