# A long LIKE pattern took seconds for one record

Found by the independent tester of the clients: a pattern of 60,000 characters took 11 s on one value of 65 kB.

The matcher restarted after the last `%` at each mismatch, so a repetitive pattern cost the product of both lengths.
`LikeMatcher` now advances 64 pattern characters in one machine word (the Shift-And method). The work is still that product, divided by 64.
A limit on the pattern was no option, because a pattern can be a column.

`ExpressionCompilerTest.matchesALongRepetitiveLikePatternWithinOneCpuSecond` took 2.9 s before, and takes 0.2 s. Two seeded tests compare the matcher
with a regular expression. The tester's case had no script, and was not repeated on a cluster.

Cost: each part of a pattern allocates a table of 768 bytes for each record. That was not measured; the main job has no `LIKE`.
