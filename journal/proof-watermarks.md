# Cases of `late` that no watermark rule can prevent

Each proof gives two runs in which the nodes have received the same bytes at the same times up to a moment. One run requires a close by then, so the other gets it too.

All assume `allowed_lateness: 0`, the default over HTTP, with which an `exact` result is final. A record for a closed window then cannot be acknowledged, because P1 would require that result to count it.
The producer gets 422 with `late`, so no acknowledged record is lost, and no result is wrong. A lateness only moves the limit, since a bounded log must finalize each window at some time.

## Wrong times in a backfill

A job has no `source.mode`, and its producer sends no `Producer-Watermark`. It sends records up to time `t`, then any number of batches at `t` + 1 hour, and then pauses.

- In run A the times are right: the input has a gap, and has ended. [Ingest](../docs/ingest.md#when-a-window-closes) promises that records close the windows that they have passed, so the window of `t` closes after some wait `w`.
- In run B the later times are wrong, and a record at `t` follows after a pause longer than `w`.

A larger `w`, or more required batches, only selects another run B. The one remedy is to withdraw the promise of run A, and `source.mode: backfill` does that.
It is not the default, because every existing backfill without a watermark would then produce no result.

A Kafka backfill has no header, so its messages close windows in that mode too. It has the same two runs, and the rejected list has the messages.

`BackfillClosingTest` has run B with and without the mode, and `SourceModeTest` has more wrong times.

## A first request that is overtaken

A live producer without `Producer-Watermark` has sent sequence 1, with a record in window `W`, and then later sequences whose records have passed `W`.

- In run A it started at sequence 1, which [is allowed](../docs/ingest.md#producers). Its input keeps up, so P4 requires the result of `W` within 2 s of its end.
- In run B it also sent sequence 0, with a record in `W`, and no byte of that request reaches a gateway until later.

Waiting for sequence 0 delays the results of run A by a whole `producer_timeout`, each time that such a producer joins. Gateways [already wait](bugs/first-batch-overtaken.md) 1 s, for any request whose headers have arrived, and in a new job until its first result is due.
A producer prevents run B if it awaits its first response, as the Java client does, or sends `Producer-Watermark`.

`RunStartTest` has both runs.

## A request that no working gateway sees

A producer's last request was committed at time `t`.

- In run A the producer has died. [Ingest](../docs/ingest.md#producers) promises that its hold ends after `producer_timeout`, or after one more if a gateway fails too.
- In run B it has sent another request, but the network drops it, or its gateway is paused or cut off from the log, for longer than that. The producer tries no other gateway meanwhile.

The remaining nodes see a silent producer, and perhaps a silent gateway, in both runs. A producer prevents run B with a request timeout below `producer_timeout`, after which it uses another gateway.

This does not cover a gateway that still writes a ledger entry in each `producer_timeout`. That one knows of its waiting requests, and [must keep their holds](bugs/starved-gateway-loses-hold.md).

## A single record between two pauses

A live producer without `Producer-Watermark` pauses, sends one record whose time matches the clock, and pauses again.

- In run A the time is right, and the producer has nothing else to send. Its record closes the windows that it has passed, after some wait `w`.
- In run B the time is wrong, and older records follow after a pause longer than `w`.

Run B loses records unless `w` lasts until the next batch, or until the hold times out. With a record every 1.4 s, run A then has results up to 3.3 s after a window's end, where P4 asks for 2 s.
No rule keeps both. The producer's history does not help: in both runs every earlier time was current, and the wrong record has the same lag as the others.

Run B [is now protected](bugs/single-record-after-stall-ended-hold.md#no-single-record-counts), because a delay is the smaller harm, and run A is a known issue. `Producer-Watermark` prevents both.

## Wrong times in a loaded file

`ingest` loads a file whose records span two days without a gap, into a job with `source.mode: backfill`.

- In run A all times are right. [Loading closes windows as it goes](../docs/cli.md#ingest), so most windows of the second day close. They must if the file exceeds `max_log_size`.
- In run B the second day's times are wrong, and the next load has that day's true records.

This holds only while a load must close windows by itself. It [no longer does](bugs/ingest-declared-many-wrong-times.md) in that mode, so run B needs a user who has asserted the times with an option.

## Independent check by a model

The first three hold over HTTP, given the documented closing rules. They show that some threshold must exist, and not that it must be two batches or 1 s.

For a Kafka backfill, the first holds only if the older message is not yet in the topic. Otherwise the reader sees an unread backlog, so the runs differ. The reader [scans that backlog](backlog-scan.md) before it closes a window.
