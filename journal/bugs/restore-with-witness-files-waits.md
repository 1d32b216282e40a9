# A restore that kept the witness files waited in silence

**Found by** a model that followed the manual. `cluster start` printed nothing for 4 minutes.

**Cause.** Only the broker's log had the reason, and it did not mention those files.

**Fix.** The launcher prints what its brokers wait for, the message names the files, and the manual has their paths.

**Test.** `BrokerWaitReaderTest`.
