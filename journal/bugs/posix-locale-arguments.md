# A non-ASCII `--key` selected nothing in the POSIX locale

**Found by** an independent tester of the formats, with `--key city=Zürich` and no `LANG`.

**Cause.** The JVM decodes arguments by the locale, and replaced the bytes that are not ASCII.

**Fix.** The launcher turns the POSIX locale into `C.UTF-8`. If an argument still cannot be decoded, as with a locale that is not installed, the command refuses it.

**Test.** `CommandLineIT.printsEveryGivenKeyAndWindowsBefore1970AndReportsWriteError`.
