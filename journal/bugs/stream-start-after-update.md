# A stream with `from` skipped windows that an update had shortened

**Found by** a model that tested the clients. A stream from 10:20 of an hourly query omitted 11:00 to 11:40, once an update had made the windows 10 minutes long.

**Cause.** `from` became a minimum window end once, with the plan at the connection.

**Fix.** The subscription keeps the start, and each poll converts it with the current plan.

**Tests.** `ResultServiceTest`.
