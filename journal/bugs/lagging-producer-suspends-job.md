# A lagging producer suspended a job for good

Found by a model that tested the limits. One producer lagged for 70 s, and a job that used 19 of 104 MiB was still suspended 330 s later.

The other producer's blocks of all held panes precede their manifests, and every partition kept 8 panes and 16 MB of them, whatever its heap. A pass is now bounded by the pool, and halved when the pool is full.

`ResourcePressureTest` shows it. The script had all windows exact 10 s after the catch-up. See [the design](../backlog-passes.md) for the rules and their cost.
