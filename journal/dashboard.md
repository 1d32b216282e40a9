# The dashboard

Plain ES modules and SVG, with no build step and no library: the page must load nothing from the internet, and the build
needs only Maven.

**64-bit IDs.** `JSON.parse` rounds them. Two ways keep the digits, timed four times in Chromium on a 435 kB result with
5,995 groups, on a busy machine:

| | |
| --- | --- |
| quote every number with a regular expression, then parse (chosen) | 14 to 16 ms |
| a reviver that reads the source text | 18 to 48 ms |

Sorting those groups takes 3 to 6 ms, and only the visible rows become elements.

**The band is too thin to see.** Bounds are a fraction of 0.5%, while a load varies by tens of percent, so at its true
scale the band is a line. Widening it would misstate the bound. The window is tinted instead, and a second plot shows the
bounds against the budget.

**One stream.** A browser opens six connections to a server. A second, filtered stream for the chart would have limited a
user to three tabs, so history is fetched by request, and a hidden tab closes its stream. `EventSource` cannot send a
token, so the stream is read with `fetch`.

**What the screenshots showed.**

- Lag read 10 s after every close of a healthy job. It was the distance in event time to the workers' last periodic
  report, which is a whole pane. It is now the time since the oldest unreported close.
- A 19-digit ID squeezed the values of a ranking to `20...`. Columns are now sized by their content, and a number is never
  truncated.

## What misled a first user

**The selection** lived in the result feed, which a reload, a query change or a hidden tab replaced. The new feed then chose the
largest group. Session storage would not have fixed shared links, so the URL's fragment is now the only copy. Defaults are written to it too:
otherwise the deletion of the default job would show the next job's data. Arrow keys replace the history entry, and clicks add one.

**Two dead brokers looked like dead gateways.** `GET /v1/cluster` waits for a barrier on the log, longer than the page's 4 s timeout.
Dropping that barrier would weaken it for every client, so `GET /v1/brokers` answers without one, and the page polls it only while
its status is out of date. That alone would not have worked: the log's client ignored statuses from a broker that knew no leader, so
it kept the second dead broker as live.

**Backup cost** was a total since the takeover, beside the current policy: "no backup" and "4.3 MB backed up". The page now differences the totals
over 60 s, which needs no change to the workers' reports. The first version showed 0 B/s for an operator that backs up every 10 s,
because the page had been open for 2 s. It now waits for one interval. The first text for "no backup" quoted the replay speed, which was
wrong, since an open pane is read again as live work.

**The demo never showed bounds** in 16 kills, because unlimited replay finishes before the close, and few kills are near the end of a 5-minute window.

| option | outcome |
| --- | --- |
| a rate at which replay is too slow | not tried: it would not fit a laptop |
| a replay limit alone | not tried: 10 s windows have no sealed pane to replay, so the first bounds would take up to 5 minutes |
| a limit of a quarter of the input rate, 30 s windows, kills 2 s before their end (chosen) | at 40,000 readings/s, 3 of 3 kills: approximate after 0.6 to 0.7 s, exact after 15.3 to 17.0 s |

**Grafana** could not be installed here, so its dashboard has not been rendered. Prometheus evaluated all 27 expressions against the demo: 23 returned series,
and the other four need a Kafka endpoint. The root selector for results was run with `jq`.

**A second look** in Chromium at 1180 px, with the demo's rack losses, found the alerts and bounds as intended. With four value columns, a text key had shrunk to nothing,
so text now keeps ten characters. Daily windows read "13:00:00 – 13:00:00", and now have dates. A finished backfill still shows its last input rate. conda-forge has no Grafana either.

The browser test of a rack loss had itself linked to a query that its job lacks, and had passed on the silent fallback.
