# A token file with a byte order mark gave 401

Found by an independent tester of the clients and connectors.

**Cause.** The mark became part of the token. Nodes started with it, and the command line refused it.

**Fix.** Every reader of a token file skips the mark.

**Test.** `CredentialsTest.readsATokenAfterAByteOrderMark` and `TokenFileTest`.
