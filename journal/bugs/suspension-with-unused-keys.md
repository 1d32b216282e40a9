# A job was suspended although half of its keys were unused

Found by `LateRowMemoryTest`, after an unrelated change had shifted its timing.

## How it showed

A worker with a 3 MB heap revised 60 stored windows, each with keys of its own. It suspended the job, and the revisions came 30 s later.

## Cause

A shortage of memory compacted a dictionary by the same rule as a seal: only if that halves it. Two windows used 10,039 of its 20,046 keys.

## Fix

At a shortage, `KeyCompactor` compacts a dictionary if that drops a quarter of its keys. That invalidates the partition's backups, as a suspension does.

## Test

`LateRowMemoryTest.revisesManyStoredWindowsWithKeysOfTheirOwn`, unchanged.
