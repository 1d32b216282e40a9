# An unavailable window of a removed query never finished

In the simulation, the log's clock and a gateway's jumped ahead together. The gateway published open windows as `unavailable`. The clocks then went back,
and an update removed the query with a boundary before those windows. No worker computed them, so they never became exact or expired.

The first attempt finished them as empty. The checker refused that, rightly: the windows had rows, and an exact result without groups denies it.
A boundary that follows the highest clock ever seen would let one wrong clock postpone every later update.

An update now carries the end of the last window that its removed queries have published, and the boundary is at least that (`BoundaryLimit`).
The gateway reads it from its own index, without a barrier, so that an update does not depend on the results topic. A gateway whose index lacks those versions can still miss them.
