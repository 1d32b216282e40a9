# CSV output was ambiguous, and passed formulas and control characters on

**Found by** independent testers of the formats and of the guards. A query's column `status` repeated that header, NULL and the empty string looked alike,
and a key such as `=1+1` or an escape sequence reached the spreadsheet or terminal.

**Cause.** Fields were quoted for CSV syntax alone.

**Fix.** The command's own columns get a unique name. Text, but no number, is escaped as docs/cli.md lists, and every escape can be reversed.

**Cost.** A program that needs such text unchanged must undo the escapes, or read JSON. **Test.** `RowResultPrinterTest`.
