# Requests that a gateway cannot tell apart

Each section gives two histories in which the cluster has the same state and gets the same request, but which need different responses.

## A write that is delayed past a cancel

A: a client sends a write for the job `j`. The network delays it while `j` is cancelled and submitted again.
B: `j` is cancelled and submitted again, and then a client sends the same bytes.

Let both arrive at the same time, on a connection that stays open. The request names only `j`, and carries no send time. B must succeed, so A does. The same holds for a submission after a cancel.

Requiring `Job-Id` for a reused name would refuse B, and with it every plain HTTP client after a resubmission. A is also linearizable, since its request had no response when it took effect.

## A 422 without a sequence

The body `[r, x]` gets 422 for `x`, and `r` is acknowledged. Then `[r, x, s]` arrives.

A: an agent retries its buffer, which has grown. `r` must count once.
B: a producer that follows the manual has a second event with the values of `r`, and another invalid one. `r` must count twice.

Records have no identity, so no rule serves both. Only a 2xx for the first body prevents A, and the released interface promises 422.
If the second body equals the first, the two histories also look the same. The gateway [assumes A](bugs/retried-422.md), because generic agents retry, and refuses it with 409, so that [B loses nothing that was acknowledged](bugs/equal-bodies-acknowledged-twice.md).

## A repeat whose response has been removed

A batch is identified by its producer, sequence and body. Take n sequences, each committed with one of two bodies, and let their windows become final.
There are 2^n such histories. A state of fewer than n bits is equal for two of them, which differ at some sequence.
Send that sequence with the body of the first history. There its records were counted; in the second they are late, and were not.

So a bounded state cannot always tell, and the true response is that it does not know: `unconfirmed`. The same count applies to windows that are not final, if neither the rate of batches is limited nor storage grows with them.
There, storing the batch could count it twice, so it gets 409. An [index on disk](responses-until-final.md#options) would move that bound from the heap to the disk.

## A repeat across the upgrade

Ledger versions 1 and 2 stored a batch's ID and accepted times, and version 2 also the count of its rejections. The rejected list may have only the first 100.
Take a batch of 102 rows, of which the first 100 and one of the last two were invalid. No stored field tells which one. If two bodies shared a sequence, the list does not tell whose entries it has either.

This is a proof about stored data only. The body and the old release's parser determine the response, so shipping both old parsers would reproduce it for an unchanged content type.
They are not shipped: the 409 is true, results are right, and it needs a retry that spans a full stop.

After 10 minutes their ledger kept nothing of a batch. If the new parser accepts a row that the old one rejected, a repeat would acknowledge that row, while workers drop its block as a copy.
So until the panes that were open at the upgrade close, `LegacyRepeatCheck` looks for the batch's producer and sequence in the rejected list, and gives 409 if a listed row is now accepted, or if the list cannot tell.
Refusing every batch within those panes was simpler, but would have stopped a backfill that continues in its last pane. If the job has discarded a query, all such batches get 409 (`ResponseArchiveReader`).

**Tests.** `RepeatAcrossUpgradeTest` asserts the 409 in both cases. It had an expected failure for each, which demanded the first response.

## Independent check by a model

| section | verdict |
| --- | --- |
| A delayed write | Holds while `Job-Id` is optional. |
| A 422 without a sequence | Holds. But counting two separate, equal bodies once is a new exception to P1: commit 9f0999b9 counted both, and their sender follows the manual. |
| A removed response | Holds for final windows. For others, the bound is the heap only because no index on disk is built. No result is wrong. |
| Across the upgrade | Not a proof that no fix exists. The 409 is a decision about cost. The acknowledged row that is not counted breaks P1, and the 409 that follows a discard would prevent it, at the cost of refusing some new batches. `LegacyRepeatCheck` was added after this check. |
