# The results fold and the read barrier

## Problem

Several roots, zombies included, append candidates for one window. Any gateway must serve them so that no client sees an
older version after a newer one. The results topic of a Gridwell job grew by 6.0 MB in 5
minutes with 6,000 feeders, 200 districts and 30 s long windows, so a day is more than a gigabyte.

## Decisions

Only the chosen design was built. The alternatives were rejected by reasoning, not by measurement.

**The fold holds an index, not groups.** An entry is a version and the offsets of its fragments. Payloads come from a
64 MiB cache or from the log. To compare two approximate candidates group by group, the fold needs only one status byte
per group, which each fragment carries beside its payload. The codec sorts groups by key for that; trusting the writer's
order would have made "no group gets worse" depend on a convention in another module.

**Snapshots are in the results topic.** A second topic would need the same search for its newest complete snapshot. A
starting gateway reads the last 64 records, then four times as many, until it finds one. Snapshots of one offset are
equal byte for byte, so fragments of two writers combine.

**Incomplete candidates never time out.** The first idea was to drop them after 10 minutes. But a root that retries its last
fragment for longer then writes a progress record, and the window would be served as exact and empty. They now last until
the window is final.

**Expiry needs two clocks.** With the broker's append time alone, one broker whose clock is a day ahead would expire
every result. A barrier carries its writer's time, and the smaller of the two counts.

**A read passes two barriers**, on the control topic for the job's name and then on the results topic. Asking for the end
offset instead is cheaper, but a deposed leader answers with a stale one.

**A subscriber is a position, not a queue.** It asks for the next versions only after its socket has taken the previous
ones. A queue for each subscriber would need an overflow rule, and skipping to the current version is that rule already.
The position is (version, window end), since one progress record can turn several unavailable windows into empty exact
ones at the same offset.

**No event without data.** An `id:` line alone would let a client resume before its first event, but a simple parser
would take it for a result. The header `Start-Event-ID` carries that position.

**One rendering serves all key filters.** It records where each group ends, and a filter copies slices.

**A submission with an unknown outcome is completed, not undone.** Undoing it could delete a job that a retrying client
had already found, through a 409, and sent records to.

## Measurements

One 32-core machine under unrelated load (load average 60 to 80), 3 brokers, 6 workers, 100,000 readings/s. The clients
were throwaway programs on loopback. Delays count from the window's end and include 500 ms of `watermark_delay`.

| | |
| --- | --- |
| 1,000 subscribers of `district_top20_10s` (210 kB a result) on one gateway, 4 windows | first served after 668 to 761 ms, last after 871 to 946 ms |
| the same with one district each, 3 windows | first after 693 to 791 ms, last after 766 to 820 ms |
| `results/latest` of 200 groups, 50 requests in turn | 13 ms, 24 ms and 62 ms (least, median, most) |
| restart with 26,000 windows in a 157 MB topic, from listening to the first `latest` | 2.19, 2.58 and 2.64 s |
| then the oldest 100 windows, from the log | 0.55 to 0.73 s |
| a subscriber that stops reading | disconnected after 50 s |

26,000 windows are a day of Gridwell's three short queries, but a day's payload was not measured.

## What failed

The history checker saw a restarted gateway answer 404 for an existing job, in 3 of 3 restarts. Result folds were opened
once the control client had passed its own start-up barrier. A request's barrier could share that append and complete
first, so the name resolved to a job without a fold. `GatewayNodeTest` sends a request in each of the first 60 ms, and fails
without the fix.

## Topics of a failed submission

A gateway that died between creating a job's topics and appending the submission left them behind. Deleting unknown topics
after a delay would make safety depend on that delay, since the submitter may only be paused. So a gateway that has seen
an empty topic without a job in two sweeps, two minutes apart, first appends `JobAbandoned`. Whichever of the two records comes
first wins. Topics with records are never swept, so that a lost control topic does not take the input with it.

The size of the index is in [oversized-results](oversized-results.md).
