# Epoch seconds that a spreadsheet had rounded were accepted

Found by the independent tester of SQL and formats.

## How it showed

`1.76761E+09` was read as a time that may be 83 minutes off.

## Cause

The check for lost digits starts at 10^11, which seconds never reach.

## Fix

A number with a signed exponent is checked in milliseconds.

## Test

`MisreadInputTest.rejectsEpochSecondsThatASpreadsheetHasRounded`.

## Rejected options and cost

Checking every exponent would have rejected each tenth second of a Java producer, which prints `1.76761234E9`.

An independent tester of the fix showed that Go prints exact seconds as `1.76761081e+09`. The check now covers only numbers of up to seven digits, which `%e` prints.
