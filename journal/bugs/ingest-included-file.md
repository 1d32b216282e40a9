# A file and its extension counted twice in one command

**Found by** the independent tester of the command line's fixes. `ingest JOB morning.csv evening.csv`, where the second export of 1,200 rows included the
first 400, gave an exact count of 1,600 without a warning. Separate commands were refused.

**Cause.** The files of one command were compared only by the sum of their records' hashes, which finds equal files.

**Fix.** Every record is compared with the samples of the other files. A file with 90% of another's samples is refused, and any shared sample gives a warning, also in a dry run.
A load that has begun still resumes.

**Rejected options.** Dropping the copies, or refusing any shared record: equal lines may be separate events, as in the logs of two servers. So files that overlap
in part, such as rolling exports, still count twice after the warning.

**Cost.** One more hash for each record of a load of several files.

**Test.** `RepeatedLoadTest.refusesFileTogetherWithOneThatIncludesIt` and `loadsFilesThatShareSomeRecordsWithWarning`. The tester's script now gets the refusal.
