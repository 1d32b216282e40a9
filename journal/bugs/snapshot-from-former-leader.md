# A snapshot from a former leader halted a broker

**Found by** simulation seed 104000613.

**Cause.** A leader that has resigned still answers a follower's request for its snapshot. MicroRaft installs that snapshot, and sends the acknowledgement to the follower's leader. There was none, so the step threw a `NullPointerException`.

**Fix.** A member ignores a snapshot whose sender no longer leads, which equals a lost message. The next leader sends its own.

**Test.** The seed is in `SimulationTest`.
