# A filtered read was silent during a large version

- **Found by** a developer, in the code of [the fix for streams](silent-filtered-stream.md).
- **Symptom.** On two busy cores, `results/latest` with a key filter sent no byte for 5.4 s while it scanned 2M groups. The Java client's first attempt times out after 4 s.
- **Cause.** Only streams had a keep-alive interval.
- **Fix.** Pages and the latest result flush a space each second, also across a page's results. In the rerun, the longest silence was 1.1 s.
- **Cost.** A slow filtered response has extra whitespace.
- **Tests.** `ResultStreamerTest.flushesWhitespaceDuringSlowFilteredRead` failed before. `flushesWhitespaceBetweenSmallResultsOfSlowFilteredPage` covers pages.
