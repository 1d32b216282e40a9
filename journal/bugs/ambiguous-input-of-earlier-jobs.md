# Three kinds of ambiguous input gave wrong exact results

**Found by** a review of the fault model's exclusions, whose [proofs](../proof-ambiguous-input.md) held only while a convenience was kept.

| input | was read as | now |
| --- | --- | --- |
| A day number that is a multiple of 1,000, such as 46000 | 1970 | Rejected without `timestamp_format`, like the other numbers from 10,000 to 55,000. |
| A misspelled key of a column that only an added query reads | NULL | An update must list an added column in `optional_columns`. Any other column that a query reads is required from the update's boundary on, in a header too. |
| A misspelled key, or an ambiguous time, in a job of an earlier release | NULL, 1970 or UTC | Today's rules apply, and the code of the old ones is deleted. |

A Kafka producer never learns of a rejection, so the last change alone would have dropped messages that were valid. Such a message pauses the source until the job's next update, which parser version 3 marks.
An update may now add `timestamp_format` and `time_zone`, and the current `optional_columns` covers the epochs of parser version 1, so that the paused message counts although it precedes the boundary.
An update cannot change a time setting that is already unambiguous, because the repeat of a stored record would get another time.

Refusing every update whose new query reads a declared column was considered. It would have made the most common update take two steps, so that column is simply required, as in a new job.

**Tests.** `AbsentJsonColumnTest`, `NumericDatesTest`, `ConnectTypesTest`, `MisreadInputTest` and `UpdatePlannerTest`.

**Cost.** Test data with times of 10 to 55 s after 1970 needs `timestamp_format: epoch_millis`. A script whose update adds a column needs `optional_columns` for it.
A job of an earlier release with `time_zone` now reads Debezium's timestamps in that zone, and no longer as UTC.
