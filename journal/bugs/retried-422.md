# An agent that retried a 422 was counted each time

**Problem.** A batch with one invalid record gets 422, and its valid records are stored. Generic agents retry every status outside 2xx, and cannot send a sequence.
With three attempts by `curl`, an exact sum was 3.375 instead of 1.125. A `late` or `future` record has the same effect.

| option | verdict |
| --- | --- |
| 200 or 207 by default | Breaks every program that relies on "200: every record is acknowledged", or that looks for 422. It would lose rejections silently. |
| Store nothing of such a batch | Breaks "all others are acknowledged", and one bad meter would block its neighbours. |
| Identify every anonymous body by its hash | Equal bodies that get 200 are legitimate, and documented to count twice. |
| Recognize agents by `User-Agent` | A guess. |
| **Identify a body by its hash if it is accepted in part** | Chosen. The manual already forbade sending that body again. |

Such a batch gets an ID from its body and `Producer-Id`, and then takes the path of a batch with a sequence. So concurrent attempts, other gateways and restarts need no new logic.

- Every anonymous request looks that ID up, because a `future` record may be acceptable at the retry.
- A body that is rejected whole gets no ID, so it can still be accepted later.
- Oversized rows were rejected only while blocks were encoded, after the ID was chosen. `RowSizes` now finds them before admission.

An agent that rebuilds its body between attempts [cannot be recognized](../proof-repeated-requests.md#a-422-without-a-sequence). `?rejection_status=200` keeps it from retrying.
It also unblocks an agent that would retry one body forever.

**Tests.** `PartialAcceptanceTest`, `ProducerRequestsIT`. The simulation's anonymous producers now repeat some partly accepted batches. The `curl` case gives 1.125.
