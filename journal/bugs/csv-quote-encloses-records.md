# An unclosed CSV quote took in later records

Found by the independent tester of SQL and formats.

## How it showed

If a later field ended in a quote, the records between became one text value, with status 200.

## Cause

Such text is valid RFC 4180.

## Fix

A record is rejected if several of its lines each have the header's field count and a valid event time. A first rule needed only one later line, and rejected every line break in a first field; `ResultsContractIT` showed that.

## Test

`MisreadInputTest.rejectsAQuotedFieldThatEnclosesRecords`.

## Rejected options and cost

Parsing the enclosed lines as records would be a guess in the other direction. Each quoted field is scanned once more.
