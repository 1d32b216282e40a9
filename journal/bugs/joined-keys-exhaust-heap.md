# One block's joined texts exhausted the heap as keys

**Found by** `RandomLargeJobsIT`, in seeds 12, 24, 105, 106 and 113. A query grouped by a unique ID and a table's text of 20 kB, so one small block added hundreds of megabytes of keys between two measurements.

**Fix.** A block is already joined in slices of 1 MB of text. The growth of the keys is now reserved after each slice, and the step ends with a suspension if their next copy would not fit.

**Test.** `HeapExhaustionIT.suspendsTheJobBeforeTheHeapIsExhausted`.
