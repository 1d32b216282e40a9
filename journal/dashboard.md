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
