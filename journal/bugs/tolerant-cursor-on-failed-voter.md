# A delay-tolerant cursor stayed on a failed voter

Seed 6210734, with 1,000 workers, had a result 1,809 ms after its close. A voter was killed for 283 ms while workers were still reading the control topic.
Their cursors were delay-tolerant, so they waited 1.4 s before they asked again, and about 50 partitions started late.

A cursor now moves to another voter when its connection closes, and is not tolerant while it knows of a backlog. `TolerantCursorTest` failed in both cases before.

With that fix the same seed was late further on, by 1,983 ms. About 350 control records a second reported checkpoints, and the workers lagged over 250 records behind.
The seed charges a broker 20 ns for each byte, so 1,000 readers of those records exceed what two voters can send.
