# A filtered stream waited for every group

**Found by** a model that timed large results. With 2M groups, one key took almost as long as the whole result, and the stream's next version waited.

**Cause.** The filter selected spans of the rendered JSON, so every group was rendered, and every stream tested every key.

**Fix.** Streams share an index of key ranges, and render only blocks that may match. [The measurements](../result-delivery.md) show 0.95 s instead of 1.44 s, of which 0.8 s is the root.

**Tests.** `ResultStreamerTest.rendersOnlyMatchingBlocksOfLargeVersionAndSharesItsIndex` and `writesTheGroupsOfAnyFilter`. The first replaces an expected failure, which asked that even the first reader load under a quarter of the fragments.
That would need an index in the stored format. The first reader still loads them all, and only later readers meet that limit.

**Cost.** A small version is rendered twice if it has readers with and without a filter.
