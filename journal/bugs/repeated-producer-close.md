# A repeated `Producer.close` returned with records undelivered

**Found by** the independent tester of the clients and connectors. A second `close` returned normally with none of 100 records delivered: while another thread's `close` was flushing,
as in a shutdown hook, and after an interrupted `close`. A checked exception from the rejection listener, which Kotlin or Scala can throw, blocked `close`.

**Cause.** A second `close` returned at once, and a sender caught only unchecked exceptions.

**Fix.** A second `close` waits for the first. A `close` that ends with unanswered records fails the producer. A sender catches every exception.

**Cost.** A repeated `close` of a failed producer throws again.

**Test.** The three cases of `ProducerCloseTest` failed before. On real processes, each case now delivers all records or throws.
