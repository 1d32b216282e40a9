# `EXTRACT` of an approximate timestamp ended every worker

Found by the independent tester of the workers' computation.

## How it showed

After the loss of one worker, each worker that became the root halted with a `ClassCastException`.

## Cause

`IntervalOperations.applyBinary` cast both operands to numbers before it looked at the operator. The first operand of `EXTRACT` is the unit's name.

## Fix

Any operand that is no number gives an unknown value.

## Test

`ExpressionCompilerTest.extractsNoBoundsFromAnApproximateTimestamp`.
