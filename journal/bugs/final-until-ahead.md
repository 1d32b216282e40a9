# `final_until` passed windows that were not final

Found by the independent tester of the clients' history.

## How it showed

A result that was read after the status had `final: false`.

## Cause

The field came from the control topic. Gateways mark results as final up to a second later.

## Fix

It counts only windows that the gateway's results index has as final.

## Test

`JobStatusIT.passesOnlyFinalWindowsWithFinalUntil`.
