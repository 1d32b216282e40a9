# The probe of bootstrap servers broke sinks and sources under TLS

**Found by** `SecureClusterIT`, before any release. `sink_error` said "handshake is not completed".

**Cause.** The new probe sent its request as soon as the TCP connection existed.

**Fix.** It waits until the channel is ready.

**Test.** `SecureClusterIT.writesAndReadsAnExternalClusterUnderTls`.
