# A resumed producer's backlog was detected by chance

**Found by** `HeldWindowTest`, three of whose cases failed when an unrelated message changed the simulation's schedule.

A producer that resumes with old records has a backlog, and the windows that it holds get an `unavailable` version. `OpenInputTracker` noticed that only when the watermark moved.
One record moves it only to the time of the record before, which it had usually reached already. The test had passed because that was a few milliseconds short.

The tracker now also takes a later record of the holding producer as progress. The test is unchanged, and the cost is one comparison in each check.
