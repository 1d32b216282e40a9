# Brokers logged "SSLProtocolException: Unexpected exception"

**Found in** the logs of a fleet with TLS: 188 warnings in one run, on three brokers, in bursts of 2 to 4 s after their racks had failed. Direct buffers were new, so a corrupted buffer was suspected.

**Cause.** It is no corruption, which would fail the record's tag and give another exception. The JDK has this message for one case: an unencrypted alert where the server expects encrypted records.
A sender that gets no answer for 5 s closes its connection with such an alert, and the server reads that after the first handshake message. So these brokers took over 5 s to accept. The senders connect again.

**Change.** The warning now names the innermost cause. `NettyTransportTest.namesTheAlertOfASenderWhoseTlsHandshakeTimedOut` gets the same exception from the bytes of a real sender.
