# A starting gateway refused a team's token, and a revoked token kept its sessions

**Found by** a model that tested the ways in and out.

**Symptom.** For about a second after a start, a login with a named token failed as unknown, and libpq tries no other host after that. A session outlived the revocation of its token.

**Cause.** The login ran on the event loop, so it could not wait for the control topic. Only a read of a table checked the token.

**Fix.** The login runs on a virtual thread and passes a barrier; if that fails, the answer is 57P03. A session checks its token before each statement, and every second while it is idle. A login now needs the log.

**Test.** `SessionLifetimeTest.refersLoginToNextHostWhileBarrierFails` and `endsSessionsOfRevokedToken`.
