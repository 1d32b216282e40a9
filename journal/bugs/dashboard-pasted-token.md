# A token with typographic quotes locked the dashboard

Found by an independent tester of the clients and connectors.

**Symptom.** After such a token was pasted, every request threw, and the prompt never returned, even after a reload.

**Cause.** A header cannot hold those characters, so no request reached the gateway, and only its 401 opens the prompt.

**Fix.** The dashboard does not store such a token.

**Test.** `DashboardIT.promptsForATokenAndSendsItToTheNextGateway`.
