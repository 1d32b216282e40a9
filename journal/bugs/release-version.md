# Three releases printed the same version

Found by the review of the documents' promises: `--version` printed `ridethrough 0.1.0`, although 0.1.0 refuses this release's directories.
An operator could not tell whether a machine had been upgraded, and the archives had one name.

The command line and the archive now say 0.2.0. `RidethroughCommandTest` shows it.
The Maven coordinates keep 0.1.0. With new ones, a program that depends on the installed client would silently keep the old jar and its bugs.
