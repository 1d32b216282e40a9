# Three fixes of the Java client had not reached the Python package

**Found by** a model that tested the clients, for the first, and by a comparison of both clients.

| how it showed | cause | fix |
| --- | --- | --- |
| Of two producers of a backfill, the one that sent 3 s later had all 300 rows rejected as `late`. | A producer held no window before its first request. | `create_producer` registers it, [as in Java](java-producer-had-no-hold-at-first.md), and `close` always deletes it. |
| With simulated timeouts, the attempts to connect lasted 4, 8, 16 and up to 256 s. After an outage a producer would [stay silent until its backlog is late](client-silent-outage.md). | The doubled timeout of an upload also covered the connection. | Connecting takes at most 4 s, and a timeout closes the idle connections to all gateways. |
| A rejected row that an earlier attempt may have counted looked like any other. | The reply's `unconfirmed` was dropped. | `Rejection.unconfirmed`. |

**Cost.** One more request in `create_producer`. A producer that sends nothing and is not closed delays results once, by `producer_timeout`.

**Not ported.** Python neither hedges nor probes, so an outage that begins during an attempt is noticed only at that attempt's timeout.

**Tests.** Four in `python/tests/test_client.py`, which failed before.
