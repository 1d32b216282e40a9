# A grown file counted twice after an interrupted load

**Found by** independent testers of the clients and of the formats. A load was stopped before the answer to its first batch. One line was appended, and the rerun counted 2,001 of 1,001 records.

**Cause.** The overlap check compared only acknowledged times, and only loads of the same path. So it also missed standard input, a renamed file and links.

**Fix.** The progress file has the times of the group in flight and of unconfirmed records, and the hashes of two records of each file: the first, and the one with
the lowest hash. Input that shares one of them is refused like a changed file. So are two files of one command with equal records.

**Test.** `RepeatedLoadTest`.
