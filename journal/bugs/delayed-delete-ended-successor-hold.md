# A delayed request of one producer ended the hold of the next with that name

**Found by** a model that tested ingest. A paused gateway applied the `DELETE` of a closed Java producer to its successor, and 100 of 110 records were `late`. A delayed batch or heartbeat raised the successor's watermark in the same way.

| option | verdict |
| --- | --- |
| One state for each name, which the newest instance owns | Instances have no order. An earlier one whose only request is delayed would replace its successor. |
| The client appends a random suffix to the name, as the Python package does | The status and `deleteProducer` would no longer use the name that the program chose. |
| **One state for each name and `Producer-Instance`** | Chosen. No request of one instance can affect another, and no order is needed. |

The Java producer sends the header whenever the program has chosen its name. A `DELETE` without it ends the holds of all instances, and gets 408 if its client has closed the connection.
So does `POST /watermark`, whose future time acts as the present. The instance is no part of a batch's identity.

`ingest` needs no instance. Its ID is a hash of the content, a batch's watermark is the same in every run, and it deletes the producer only when nothing is left to send.

**Cost.** Ledger version 7 stores 1 or 9 more bytes for each commit. After a crash, the earlier instance holds windows for one `producer_timeout`; before, sequence 0 of its successor replaced it.

**Tests.** `ProducerProgressTest`, `JobIdentityTest`, `ProducerRequestsIT`.
