# A window without records was published as `unavailable`

Found by the independent testers of bounds and of durability.

## How it showed

With the workers down, each window during which a late record arrived got an `unavailable` version.

## Cause

Late rows are stored in the pane of their arrival, which then counted as populated.

## Fix

`ClosedInput` also keeps the panes with on-time rows, in version 3 of the ledger snapshot. An older snapshot counts all its panes as such.

## Test

`LatenessTest.publishesNoWindowDuringWhichOnlyLateRowsArrived`.
