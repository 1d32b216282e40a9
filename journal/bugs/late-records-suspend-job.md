# Late records for many stored windows suspended a job

Found by a model that tested checkpoints. One late record for each of 160 windows with keys of their own was revised in 54 windows after 300 s.

Loading a window added its keys to the dictionary, which only a seal compacted. A full pool now drops the unused keys. The script revises all 160 in 11 s.

`LateRowMemoryTest` shows it. A compaction makes the next backup a whole one.
