# Producers timed out while starved gateways had their requests

**How it showed:** With under half a core for the gateways in a surge of 4,000 producers, retries were `late`. [An earlier fix](queued-requests-lose-hold.md) had left that untraced.

## Reproduction

Two gateways shared one core during a 4x surge of 50 s, and SIGSTOP and SIGCONT let them run for a share of every 100 ms. Other loads ran on the machine.

| share of the core | before the fix: producers with `late` records | after it |
| --- | --- | --- |
| 70%, 25%, 12% | 0, 0, 0 | not run |
| 10% | the cluster did not start | 0 |
| 6% | 510 | 0 |
| 5% | 132, and 0 in a second run | 0 |

In the two failed runs, the machine's kernel counted 7,113 and 12,264 overflows of an accept queue. It counted none in the three runs after the fix.

## Causes

The producers that were traced had got a 503, and then waited 30 s for a new connection. The gateways still wrote ledger entries, so the timeouts ran. For 43 s, no entry restarted them:
the existing probe measures only the wait of a new virtual thread.

- `AcceptQueueMonitor` opens an empty connection to the gateway's own port every 750 ms, and restarts all timeouts while that waits.
- The accept queue holds 4,096 connections instead of 1,024, since a client whose SYN is dropped backs off for longer than its timeout.

Reading the code showed three more causes. Each has a case in `OverloadedGatewayHoldTest`, which failed without its fix.

- A gateway's entry confirmed a deadline although renewals beyond the first 1,000 were still queued.
- So did an entry while the renewal of all producers was queued behind other commands. An incomplete entry now has `DeferExpiry`, and confirms nothing.
- A gateway that had only refused requests did not count as in use, so its silence restarted no timeout.

## Options not built

| option | why not |
| --- | --- |
| Restart all timeouts whenever renewals overflow an entry. | If a dead producer's hold fills the log, the others' 429s would renew it forever. |
| Restart them while the virtual threads' run queue is never empty. | A backfill that saturates a gateway would keep the dead producers of live jobs. |
| Read the accept queue's length from `/proc/net/tcp`. | Only Linux has it, and it omits connections that are accepted but unread. |

**Cost:** a dead producer holds windows for as long as any gateway accepts no connection, also at its connection limit. A gateway that writes no entry at all [equals a failed one](../proof-watermarks.md#a-request-that-no-working-gateway-sees).
