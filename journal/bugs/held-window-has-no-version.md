# A held window had no version

**Found by** the independent tester of overload. After a restart of the whole cluster, two live windows had no version for 49 and 41 s.

**Cause.** `UnavailablePublisher` considered closed windows only, and producers hold every window while they send their backlog.

**Fix.** An open window is published as `unavailable` at the deadline of a window that closed on time, and stays open.

- The ledger's append time must agree with the gateway's clock, so one wrong clock publishes nothing early.
- A producer with a backlog has sent no row of the current window, so "has rows" would have missed the reported case. Publishing every held window would instead give versions to the
  empty windows of an idle producer. `OpenInputTracker` assumes a backlog if the watermark advances while it, and all rows, are over 10 s old. If such a window stays empty, it becomes exact without groups.
  A producer that holds windows and sends nothing cannot be told from an idle one, so only its windows with rows get a version.
- `closed_at` is a required time in the OpenAPI schema, so it could not become null. Such a version has `"open": true` and its publication time there.

**Cost.** While a source is over 13 s behind, the latest result of its job is an unavailable one. Before, it was the last closed window.

**Test.** `HeldWindowTest`.

## The order of versions

An open version is an ordinary `unavailable` candidate, so the index orders and retains it like any other. A window that a backlog has not reached is `unavailable` although it has no record yet.
If it closes empty, it becomes exact without groups (`HeldWindowTest.replacesOpenVersionOfEmptyWindowWithExactOneWithoutGroups`).

## A silent producer's empty window

Two promises conflict here, so no fix exists. `publishesNoEmptyWindowOfIdleProducer` and `publishesWindowOfSilentProducerByItsDeadline` send the same requests until second 55.
The second needs a version by then. The first forbids one, since a window without records has no result or an exact one, and a version cannot be withdrawn.
The first is kept: it concerns the content of results, readers of earlier releases rely on it, and the window has not closed.
