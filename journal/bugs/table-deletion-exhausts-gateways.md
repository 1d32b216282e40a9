# A deletion from a wide table ended the gateways

**Found by** a model that tested tables. Deleting 600,000 keys from a table of 100 columns ended two gateways of 512 MiB (`bulk-deletion-kills-gateways`).

**Cause.** The request reserved memory for its key column, and then allocated a vector of NULLs for every other column. Workers also stored a whole row for each deleted key that was absent.

**Fix.** All columns share two vectors. In a table without `valid_from`, a block of deletions adds no key.

**Test.** `TableMemoryTest.encodesADeletionWithoutAValueForEachColumn` and `storesNoRowForTheDeletionOfAnAbsentKey`.
