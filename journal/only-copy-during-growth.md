# A drain gives up the only copy of a grown cluster's input (open)

Found by the independent tester of the operator's tools. A cluster grew from one broker to four, and the first crashed, with an intact disk, when the
others had at most 9 of its 60 MB. They reported ready, `brokers remove` succeeded, and a window of 200,000 acknowledged rows became `unavailable`.
The loss showed in one of two runs; in the other, the copy finished first.

By the code, `PeerInventories.isHandoverComplete` gives up one silent earlier store after 20 s if there are three current stores. That assumes
a second copy, which entries from before the growth lack. No fix has been built.
