# A filtered stream was silent during a large version

- **Found by** a developer, who logged the reconnections in [the case with 2M groups](late-results-under-load.md).
- **Symptom.** On 4 cores, two streams with `key.meter_id=1` each hit their 6 s idle timeout ten times in a row, and got no further version in that minute.
- **Cause.** The gateway wrote nothing while its filter skipped groups, although it promises a keep-alive every 2 s. A reconnection started the scan again,
  and the abandoned scan continued, because only a write detects a disconnection. Earlier events of the same batch were not flushed either.
- **Fix.** After each keep-alive interval, a filtered stream flushes a space between two segments. A comment cannot be inside a `data:` line.
- **Rerun.** In two runs of that case, no stream timed out, every window had a version within 13.2 s, and the exact ones came after 30 to 41 s.
  Without load, `results --follow --key` printed one such window after 4.7 s instead of 14.4 s, in one run each. The VM was shared.
- **Failed attempt.** A space after any chunk of a segment's first span changed a string. The test found that.
- **Not built.** A filtered reader could decode without rendering: 0.2 to 0.5 s of CPU for 2M groups, against 1.0 to 1.4 s. But each reader would pay that,
  whereas they share the rendering, and each would still load every fragment.
- **Cost.** One write per interval. The event's text may have extra whitespace.
- **Tests.** `ResultStreamerTest.flushesWhitespaceWhileFilterSkipsGroups` and `stopsFilteredScanAfterClientDisconnects`.
- **Still open.** Later versions wait for the scan. `skipsMostFragmentsOfLargeVersionWhenFilterSelectsOneGroup` is expected to fail: it counts 85 loads of 39 fragments for one group.
