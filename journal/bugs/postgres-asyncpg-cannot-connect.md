# asyncpg could not connect

**Found by** a model that tested the assumptions about other systems.

**Symptom.** Its startup was refused, and so were the statements with which its pool resets a session. A parameter in arithmetic was described as text.

**Cause.** It sends `client_encoding` in quotes, and resets with `pg_advisory_unlock_all()` and `UNLISTEN *`.

**Fix.** Only the letters and digits of the encoding count, and both statements succeed without an effect. The compiler infers the types of parameters. An array parameter other than `text[]` still fails, because asyncpg looks its type up with `WITH RECURSIVE`.

**Test.** `ClientToolsTest.acceptsStartupAndResetOfAsyncpg`; `answersLookupOfArrayTypeByAsyncpg` is expected to fail.
