# A window whose only rows were late for a shorter window got no version in an outage

**Found by** a model that checked the promises. With all workers down, a 20 s window had no `unavailable` version after 77 s. Its record had come after the close of a 2 s window.

**Cause.** Gateways published only windows that overlap a pane with on-time rows.

**Fix.** They add the windows that contain a late row and ended after its arrival. The ledger already keeps those arrivals, so no format changed.
Marking the pane of the arrival as on-time would have published empty short windows too.

**Tests.** `HeldWindowTest`.
