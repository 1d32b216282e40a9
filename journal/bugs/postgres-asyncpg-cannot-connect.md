# asyncpg could not connect

**Found by** a model that tested the assumptions about other systems.

**Symptom.** Its startup was refused, and so were the statements with which its pool resets a session. A parameter in arithmetic was described as text.

**Cause.** It sends `client_encoding` in quotes, and resets with `pg_advisory_unlock_all()` and `UNLISTEN *`.

**Fix.** Only the letters and digits of the encoding count, and both statements succeed without an effect. The compiler infers the types of parameters.

An array parameter other than `text[]` failed too, because asyncpg looks its type up with `WITH RECURSIVE`. The catalog has no nested type, so `ArrayTypeLookup` recognizes that statement, and replaces it with a plain query.
General recursion would have been a new feature, with its own limits of memory. Newer releases of asyncpg first call `set_config('jit', 'off', false)`, which is accepted because it changes nothing; after `SET jit = on` it is refused.

**Test.** `ClientToolsTest.acceptsStartupAndResetOfAsyncpg`; `acceptsListsAsParametersFromAsyncpg` runs asyncpg 0.27 with lists of 12 types, and failed before. It replaces an expected failure that imitated the lookup. asyncpg 0.31 was run once on a real gateway.
