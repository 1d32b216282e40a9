# A repeated `--key` selected only the last value

**Found by** independent testers of the clients and of the formats, with `--key id=7 --key id=9`.

**Cause.** The command and `ResultSelection` kept one value for each column. **Fix.** Both keep a list, so a second `withKey` for a column now adds a value.

**Test.** `CommandLineIT.printsEveryGivenKeyAndWindowsBefore1970AndReportsWriteError`.
