# Text could reorder or break a row of a terminal table

Found by an independent tester of the clients and connectors.

**Symptom.** `results --format table` printed U+202E and U+2028 unchanged.

**Cause.** Only the Unicode category of control characters was escaped.

**Fix.** Terminal output also escapes line separators and bidirectional embeddings, overrides and isolates. CSV keeps them, since they are part of right-to-left text.

**Test.** `RowResultPrinterTest.escapesLineSeparatorsAndBidirectionalControlsForATerminal`.
