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

Batches of different panes are never in flight together: the later could commit while the earlier is lost in a
kill, and then close its windows. The command declares no watermark: a declared one would let a single record with a wrong
clock, sorted last, close everything before it.

## Running it again

The producer ID is a hash of the records, and batches are a function of the records and the job, so a rerun
repeats the same batch IDs. Counting once therefore needs no local state: open panes drop the copy, and
closed ones refuse it.

The report does need state, since after 10 minutes a counted record is answered as `late`. A progress file,
named by the job's UUID and the hash, records each answer. One group of batches can remain undecided, after SIGKILL;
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

## Speed

The command loaded 380k readings/s. A profile of 5M readings (230 MB of CSV, on a busy machine) showed that parsing was
a ninth of the main thread. The rest was one object for each record, five locked stream calls to write it and five to read it,
a comparator sort, and repeated copies of each chunk. Then it waited for one batch at a time.

| CPU seconds, one profile each | before | after | change |
| --- | --- | --- | --- |
| main thread, reading | 6.0 | 1.9 | records in primitive arrays; runs are sorted and written on a second thread (1.6 s) |
| main thread, merging and sending | 3.5 | 1.2 | runs are read in blocks; the heap is touched only when the time changes |
| garbage collector | 1.2 | 0.4 | no surviving object for each record |

For the waiting:

| Option | Verdict |
| --- | --- |
| Batches of 16 MiB instead of 4 | Not built. It changes the batch IDs, so a load repeated across releases would count twice. It also needs 32 Mbit/s to fit the timeout. |
| Any batches concurrently | Unsafe, as above. |
| Sort by pane only, which makes most files already sorted | Not built. A live job's producer whose watermark stands still for 10 s loses its hold. |
| Batches of one pane concurrently, and the next group built meanwhile | Chosen. Batch IDs and the progress file are unchanged. A group is sent one batch at a time unless the previous one took under 500 ms a batch, for the reason in [java-client.md](java-client.md). |

A file with less than 4 MiB in each pane is still sent one batch at a time.

The serial collector with a 96 MiB young generation, and the nodes' inlining options, took 10.1 to 15.7 CPU seconds against
13.0 and 14.0 with the defaults (two runs each, at a load average near 90). That is no clear gain, so the launcher is unchanged.

We then loaded the same 833,334 shuffled readings with `-Xmx200m` from eight files: plain; with a byte-order mark, CRLF,
quotes and trailing empty rows; with CR and no final line end; gzipped with multi-line quoted fields; as two gzip members; with
8 MiB of trailing blank lines; and as NDJSON and JSON with a byte-order mark and CRLF. All gave equal results with the right
total. Truncated gzip, UTF-16 and a 9 MiB line were refused with one line each. A gzipped file without `.gz` was refused as
not UTF-8, so gzip is now recognized by its first two bytes.

## What went wrong

- The CSV header was hashed after the first file's records, so one file and the same records in two files had
  different IDs. A unit test found it.
- Arrow was first sent as one request, which limited it to 64 MiB. Converting its rows to JSON lines removed
  the limit and the special case.
