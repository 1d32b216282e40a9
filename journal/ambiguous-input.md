# Ambiguous input is rejected, not guessed

## Problem

An exact result is final, so a value that is misread cannot be corrected later. Real meter files have
seconds for milliseconds, local times, IDs rounded by a spreadsheet, and printed doubles.

## Decisions

| Case | Options | Choice |
| --- | --- | --- |
| Epoch unit | Guess by magnitude; require a recent time; reject one range | Numbers from 10^8 to 10^11 are rejected unless a unit is declared. As seconds they are 1973 to 5138. Smaller numbers stay milliseconds, because tests and examples start at 0. The cost is that a whole-day spreadsheet serial is read as a time in January 1970. |
| Integers below 10^8 | Reject all; reject each value that is a serial or a `yyyyMMdd` date; reject a batch of them | A batch is rejected if all its event times are dates from 1970 to 2099. Rejecting single values would hit 47,482 of the 86.4 million milliseconds of the first day, in input that is valid. Serials are left alone: the years 1970 to 2099 are 25569 to 73050, and a batch at 30000 or 45000 ms is ordinary. |
| Excess fractional digits | Round; reject all; reject real digits only | Rounding loses digits silently, and rejecting all refuses `0.30000000000000004`. A value is rounded only if the difference is beyond both the 14th significant digit and 6 places past the scale. The first condition alone would drop a real digit of a 16-digit amount. |
| Integers in floating-point form | Accept if whole | Rejected from 10^11 with a short mantissa, and from 2^53 with a point. `1.23457E+17` is whole, and would merge many meters into one. |
| A missing JSON key | NULL; invalid; invalid if no record of the batch has it | NULL, unless an undeclared key has the same first four letters. Always rejecting refuses producers that omit nulls. A rule about the batch would make a record's fate depend on its neighbours. |
| Arrow timestamps without a zone | Reject, as in text; UTC | The declared zone, else UTC, since `pa.timestamp("ms")` is the usual way to write epoch times. |
| Separator | Detect; declare | Declared. The error about the header names the separator that would have matched. |
| An unbalanced quote | Fail the body; reject to the next quote; reject its line | Its line. Parsing resumes after the line on which the bad *field* opened, because resuming after the record's first line can take quadratic time. |

## Check

172 variants of three sample files (CSV, NDJSON, JSON), each changed in one way that people and spreadsheets
change files, were loaded with `ingest` into a running cluster and their results compared. No number or
time was misread. A no-break space inside a string gives another key, which is intended. The run led to three changes:

- `ingest` skips CSV rows of separators alone. The gateway still rejects them, since a sender counts them in its indexes.
- A JSON array sent as NDJSON is now named as such.
- JSON errors no longer pass on Jackson's advice to enable one of its features.
