# Mergers ran their full collections during closes

A model that traced 600 workers found pauses of 130 to 350 ms in the critical path of closes.

## Cause

A leaf merger allocated about 130 MB in each close, and almost nothing between closes. Some of it was promoted, so the old generation of a 96 MB heap filled about once a minute.
The Serial collector collects it when an allocation fails, which was nearly always in a close.

## Fix

Once half of the old generation's free space has been filled since the latest full collection, `HeapGuard` starts the next one. It waits until all jobs are idle, and no window ends within 1.5 s.
`HeapGuardTest.runsFullCollectionOnlyAfterNearClose` covers that. Concurrent collectors are not affected.

## Cost and limits

Full collections are up to twice as frequent. With 600 workers, 132 ran on request in five minutes, of which 4 were in the first 0.8 s of a pane. The gain in delay was not measured by itself.
A job with windows of under about 2 s leaves no time, so its workers collect as before.
