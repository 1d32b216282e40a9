# A NULL guard did not protect an expression

Found by the independent tester of SQL and formats.

## How it showed

`WHERE state = 'online' AND wh / duration > 1` rejected a record with a NULL `state` and a zero `duration` for every query.

## Cause

Three-valued `AND` goes on after NULL, to tell NULL from false.

## Fix

An operand that fails after a NULL one counts as NULL.

## Test

`QueryTextTest.protectsAnExpressionByANullLeftSideOfAnd`.

## Rejected options and cost

Wrapping each conjunct in `IS TRUE` in the planner would have left running jobs and nested `AND`s unfixed.
