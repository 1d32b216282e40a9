# A zero byte cut keys short in psql

**Found by** a model that tested the ways in and out.

**Symptom.** The keys `acme`, `acme\0north` and `acme\0south` all appeared as `acme`.

**Cause.** PostgreSQL's text never has that byte, so libpq's clients end a value there.

**Fix.** A scan and a subscription write it as `\x00`, as CSV does. A key that has those four characters is then equal to one with the byte.

**Test.** `SessionLifetimeTest.escapesZeroByteInText`.
