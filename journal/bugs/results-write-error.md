# `results` exited with 0 after a write error

**Found by** independent testers of the clients and of the formats, with a full disk.

**Cause.** `PrintWriter` only records errors, and the command took each for a closed pipe.

**Fix.** `CheckedOutputStream` ends `results`, `job`, `ingest` and `brokers list` with exit status 1 on any other error.

**Test.** `CommandLineIT.printsEveryGivenKeyAndWindowsBefore1970AndReportsWriteError`.
