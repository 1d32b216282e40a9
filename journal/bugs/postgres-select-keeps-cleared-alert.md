# The steps after a disconnection kept a cleared alert

**Found by** a model that tested the clients.

**Symptom.** A subscriber was disconnected while a late record emptied a window. It subscribed again, ran `SELECT` as the manual said, and replaced the windows for which it got rows. It kept the alert.

**Cause.** A table has no row for an empty version. The manual did not say that the result replaces the whole range.

**Fix.** The manual now says so. The behaviour is unchanged, since a row of NULLs in the table would change every `count(*)`, and a start for `SUBSCRIBE` would be a new feature.

**Test.** None. The script that showed it passes only if it clears its alerts before the `SELECT`.
