# After a network outage, the Java client stayed silent until its backlog was late

**Found by** an independent tester of overload and outages. After 103 s of dropped packets, the client's next packet came 25 s after the repair.
Its producer had timed out by then, and 117,930 records were `late`.

**Cause.** Timeouts doubled up to 64 s, and within an attempt only the kernel's ever rarer retransmissions remained.

**Fix.** An attempt lasts beyond the request timeout, or 5 s, only while bytes move or the gateway answers probes (`LivenessProbe`).
A connect timeout alone would miss an attempt on a pooled connection.

**Cost.** One probe a second to a gateway that keeps a doubled attempt waiting. **Test.** `AttemptTimeoutTest`.
