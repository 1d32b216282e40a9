# Two nodes that restarted with each other's IP address never rejoined

**Found by** an independent tester of the operator's procedures, with host names and fixed ports, as in containers.

**Cause.** The JVM caches a name's address, so peers reconnected to the old one. The other node answered there and kept the connection alive, so the name was never resolved again.

**Fix.** Every 3 s, a connection to a host name checks on another thread that the name still has its address, and otherwise closes. A failed lookup closes nothing.

**Test.** `NettyTransportTest.followsAHostWhoseOldAddressStillAnswers`.

**Rejected.** Naming the recipient in the handshake: a bootstrap address may be an alias of the advertised one.

**Cost.** One mostly cached lookup for each such connection every 3 s. The nodes rejoin only once the JVM's cache has expired, by default after 30 s.
