# The launcher kept the old class of a source that changed during a build

**Found by** a model that tested fixes, and merged a commit while `./ridethrough` was building.

**Cause.** `tools/build` copied the sources with their modification times. The changed file was then older than its class, so the next build skipped it.

**Fix.** The copies get the current time. So every build compiles all modules.

**Test.** None; it would need three builds.
