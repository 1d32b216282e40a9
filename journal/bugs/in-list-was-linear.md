# An IN list took time for each of its constants

**Found by** a model that tested the limits, together with [costly expressions](costly-expression-blocked-gateway.md).

**Cause.** A plan holds `IN` as an `OR` of equalities, and each made a pass over the batch. Texts were compared row by row.

**Fix.** `InList` recognizes that form, and both evaluators look the value up. Plans are unchanged. A list with an element that is no literal, and an uncertain value, still take the equalities.

Median and range in ms of five alternating Arrow requests of 100,000 rows, on 8 reserved cores, with the counts checked. The builds also differ in their ingest path, as the short lists show.

| list | 2290b97f | now |
| --- | --- | --- |
| 3 integers | 43 (36 to 59) | 15 (14 to 18) |
| 1,300 integers | 641 (609 to 662) | 17 (16 to 25) |
| 3 texts | 53 (39 to 65) | 23 (21 to 38) |
| 1,300 texts | 6,391 (6,180 to 6,646) | 27 (22 to 29) |

**Test.** `ColumnEvaluatorTest.evaluatesInListLikeItsEqualities`, which checks values, not time.
