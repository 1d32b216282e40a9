# Workers learned that a job was live only at its next close

**Found by** a model that read `Sealer`.

**Symptom.** A backfill turned live within its last open window. Until that window closed, the control topic still had a backfill, for which workers take no backups.

**Cause.** Only a `JobClosed` record has the mode, and only a close appended one.

**Fix.** A gateway repeats the latest close with the new mode. No format changed.

**Test.** `HeldWindowTest.publishesFirstWindowThatIsHeldAfterBackfill`, whose added assertion failed before.

**Cost.** One control record for each gateway and job.
