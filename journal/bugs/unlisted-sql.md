# Unlisted SQL was accepted with another meaning

Found by the independent tester of SQL and formats.

## How it showed

`SUM(unknown)` was NULL, `SUM(wh) // 1000` did not divide, and `SUM(wh) / 1_000` divided by 1.

## Cause

Calcite reads `UNKNOWN` as a literal, `//` as a comment, and a letter or `_` after a number as an alias. `0x10` and `1.5k` had the same fault.

## Fix

`QueryText.checkTokens` refuses these tokens in a submitted or updated file.

## Test

`QueryTextTest`: `refusesATokenThatCalciteReadsDifferently` and `updatesAStoredJobWhoseTextIsNowRefused`.

## Rejected options and cost

The check is not in the parser, because an update plans the stored file again: a job with a harmless `//` comment could never have been corrected.
