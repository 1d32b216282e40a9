# Revision 0 omitted a row that was acknowledged before the close

An independent review of the history found that 7c6a008 had narrowed the promise, from records acknowledged before the window's close to those acknowledged
before the watermark passed its end. The two differ: a close waits for the requests in flight, for up to 5 s.

**Cause.** A row that arrives in that interval is stored as late. A batch with a producer's sequence already waited until the earlier positions were sealed,
but an anonymous one was acknowledged at once. Its row came only in revision 1.

**Fix.** Every batch with late rows waits, and the earlier promise is back. Adding the row to revision 0 instead would let a steady stream of late rows hold the close forever.

**Test.** `FirstRevisionTest` failed before the fix, with 2 rows instead of 3. It was not reproduced on real processes.

**Cost.** An anonymous or Kafka batch with late rows waits for a close or the end of a revision interval that is in progress. Not measured.
