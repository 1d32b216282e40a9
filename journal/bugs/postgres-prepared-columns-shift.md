# A prepared statement read shifted columns after a job update

**Found by** a model that tested the clients.

**Symptom.** An update that adds `allowed_lateness` adds two columns. pgJDBC decoded the new rows of a prepared `SELECT *` by its old description.

**Cause.** Each Bind planned the statement again, and nothing compared the columns.

**Fix.** A statement keeps its first columns, and fails as in PostgreSQL if they change. The error names PostgreSQL's routine, by which drivers know to prepare it again.

**Test.** `SessionLifetimeTest.preparesStatementAgainAfterItsColumnsChange`.
