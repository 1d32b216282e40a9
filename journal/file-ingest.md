# Loading files

## Problem

A file may be of any size and sorted by meter, and a load may be killed and run again at any time. Nothing
may be counted twice or rejected as late. Gateways forget a batch's answer after 10 minutes, and a producer
stops holding windows after 10 s.

## Order

| Option | Verdict |
| --- | --- |
| Send in file order, holding the watermark at the file's start | Every pane stays open on the workers, the log cannot be trimmed, and 10 s after an interruption the windows close on the rest of the file. |
| One pass over the file for each range of time | Quadratic, and impossible for standard input. |
| Sort by event time on the client | Chosen. It costs temporary disk space, and finds every invalid record before anything is sent. |

Only one batch is in flight. With two, the later could commit while the earlier is lost in a kill, and then
close its windows. The command declares no watermark: a declared one would let a single record with a wrong
clock, sorted last, close everything before it.

## Running it again

The producer ID is a hash of the records, and batches are a function of the records and the job, so a rerun
repeats the same batch IDs. Counting once therefore needs no local state: open panes drop the copy, and
closed ones refuse it.

The report does need state, since after 10 minutes a counted record is answered as `late`. A progress file,
named by the job's UUID and the hash, records each answer. One batch can remain undecided, after SIGKILL;
its late records are reported as `unconfirmed`. On SIGINT or SIGTERM the command waits for that answer.

A corrected or extended file has another hash, and its records in the open windows would count twice. The
progress files therefore also refuse a changed file at the same path that covers the same period.

## Measured

On a busy 32-vCPU VM with the default cluster, single runs; each total was checked against the file's.

| Input | Result |
| --- | --- |
| 2M readings, 80 MB of CSV sorted by meter, 900 panes | 10.5 s, JVM start included; none late |
| The same as one Arrow record batch, with `-Xmx200m` and `--close-windows` | 16.9 s |
| SIGTERM after 4 batches of the gzipped file, resumed from standard input | the same total |
| Run again after 17 minutes, with and without the progress file | the same total, and the same report |

The last job was idle meanwhile, and its gateways still had the answers. So expiry is covered only by the
unit test of the `unconfirmed` rule.

## What went wrong

- The CSV header was hashed after the first file's records, so one file and the same records in two files had
  different IDs. A unit test found it.
- Arrow was first sent as one request, which limited it to 64 MiB. Converting its rows to JSON lines removed
  the limit and the special case.
