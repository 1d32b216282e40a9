# A job file in Windows-1252 gave a wrong exact result

Found by an independent tester of the clients and connectors.

**Symptom.** `POST /v1/jobs` accepted a Windows-1252 file with `WHERE city = 'München'`, and the exact count was 0. The command line refused the same file.
With CR line ends, or an anchor on the line before `>`, a `--` comment silently removed the next line of a query. An emoji at character 1,024 gave 500.

**Cause.** The gateway decoded with replacement characters. `YamlValue` took a block to start after the first LF. The YAML library fails on a surrogate pair across two of its buffers.

**Fix.** The gateway decodes strictly and answers 400. Line ends are normalized first, as YAML defines, the block starts after its indicator, and the buffer holds the whole file.
The other conversions of bytes to text in the source read validated or built-in bytes.

**Test.** `ResultsContractIT.namesTheCauseOfEachError`, `QueryTextTest.refusesACommentThatYamlMayHaveWrapped` and `readsASupplementaryCharacterAtAnyOffset`.
