# Files with and without a byte-order mark could not be loaded together

**Found by** the independent tester of the clients and connectors. The error said that the headers differ, and separate loads make records `late`.

**Cause.** The headers were compared as bytes, with the mark and any empty lines before them.

**Fix.** If headers differ only in that prefix, the load uses the header without it. Equal headers stay unchanged, because the content ID covers them.

**Test.** `PreparedInputTest.readsFilesWhoseHeadersDifferOnlyInByteOrderMarkOrEmptyLines`. The tester's script now loads both files.
