# Two PostgreSQL calls that differed only in a type gave the same value

**Found by** a model that tested clients.

`SELECT k::text::numeric::text, k::text::interval::text` gave `2` twice, instead of `2` and `00:00:02`. So did `concat` with equal constants of `timestamp` and `timestamptz`.

**Cause.** Equal calls share one function. Since calls are inlined into each other, a call's identity lacked the type of an inlined or constant argument.

**Fix.** The identity of every argument includes its type.

**Test.** `DifferentialTest`, with the last two statements of this kind in `statements.sql`. Both failed before.
