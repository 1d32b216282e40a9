# A time to live for jobs

The warm-up job was recognized by a reserved name prefix, and a sweeper on every gateway deleted it if its submitter died.
`time_to_live` replaces that for any job. The question was which clock may delete a user's data.

| clock | verdict |
| --- | --- |
| Each gateway's monotonic clock, as the sweeper had | It starts again with each restart, so a time of days might never pass. |
| The control log's append time against that of the submission | One broker whose clock is a day ahead deletes the job a day early. |
| The sum of the append time's forward steps, each capped at 5 s (chosen) | Deterministic, so the cluster state deletes the job by itself, with no sweeper and no record. Ticks come each second. An outage extends the job's life, which loses nothing. |

A time to live alone would have put the warm-up into job lists and record counters, which the manual says omit it, and
its interpreted code into the workers' speed estimate. So that part is the setting `hidden`. It needs a time to live of at most
an hour, because nobody would find such a job to cancel it.

The request duration histogram now includes the warm-up. Its filter knew only the path, and not the job.
