# A filter missed a DOUBLE key, and a disconnect was logged as an error

Found by a model that tested limits.

**Symptom.** `key.x=5e-324` did not match that key. A client that disconnected during a long 422 response caused a stack trace in the log.

**Cause.** The filter compared the text's exact decimal with the key's shortest one, here `4.9E-324`. Jackson wraps an I/O failure within a property in another exception.

**Fix.** The filter rounds its value to a DOUBLE first, as ingest does. `JsonResponses.streamJson` unwraps the failure.

**Test.** `KeyParametersTest` and `ProblemHandlerTest.reportsADisconnectWithinAJsonBodyAsAnIoFailure`. Both failed before the fix.
