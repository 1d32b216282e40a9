# A step of the wall clock could stall Kafka's clients again

**Found by** a comparison with 0.1.0, which [prevented it](../wall-clock-steps.md). The stall was not reproduced this time.

**Cause.** Kafka's clients keep their deadlines in wall-clock time. The class that gave them a clock without steps was removed together with the embedded Kafka.

**Fix.** It is back, and the launcher puts it before Kafka's own.

**Test.** `SlewedTimeTest`.

**Cost.** It replaces a class that is internal to Kafka, which the test checks at each upgrade. After a large step, the clients' clock needs 20 times as long to agree with the wall clock.
