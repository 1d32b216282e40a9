# Wide late rows ended all workers

Found by a model that tested checkpoints. 10,000 late records with a text of 16 kB exhausted heaps of 256 MB, also after a restart.

`LateRows` buffered 4,096 rows whatever their size, and then copied them twice in one step. It now also flushes at 256 kB, so wide rows are aggregated in smaller batches. `LateRowMemoryTest` shows it.
