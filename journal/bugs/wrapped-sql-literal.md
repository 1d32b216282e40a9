# A SQL literal that YAML wraps kept the line break

Found by the independent tester of SQL and formats.

## How it showed

With `sql: >`, `'New` and `York'` on two lines matched no record, and the exact sum was 1 instead of 101.

## Cause

`YamlValue.readUnfoldedText` took the file's text instead of the scalar's value, to keep line numbers and to end `--` comments. With `sql: |` it also kept the indentation inside a literal.

## Fix

`QueryText.foldQuotedTokens` takes the white space inside quotes from the YAML value. A YAML writer can wrap a `--` comment too, which turned its rest into SQL. A file is now refused if both readings are valid queries and differ.

## Test

`QueryTextTest`: `foldsALiteralThatYamlWraps`, `removesTheIndentationFromALiteralWithALineBreak` and `refusesACommentThatYamlMayHaveWrapped`.

## Rejected options and cost

Using the YAML value alone would have changed the documented meaning of `--` under `sql: >` without an error. A running job keeps its stored plan, because its blocks hold values that were computed with it.

## Updates

An update compared the new file with the stored file, both folded, and so saw no change and refused `--discard`. It now also looks for literals with a line break in the stored plan,
and treats such a query as redefined (`WrappedLiteralUpdateTest`). Comparing whole plans was rejected: any other change of the planner would make every update of an older job fail.
