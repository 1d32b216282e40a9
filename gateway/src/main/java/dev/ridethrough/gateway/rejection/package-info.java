/**
 * The rejected list, and the counts of rejections.
 *
 * <p>The counts are in the ledger, so they survive restarts and every gateway has them. A batch
 * counts once, with its first definite answer, unless it is repeated after its response is removed,
 * or 4,096 other batches with rejections come between two concurrent attempts.
 *
 * <p>The list records attempts, and the batch's answer decides what counts. Attempts with the same
 * producer headers and rejections are listed once.
 */
package dev.ridethrough.gateway.rejection;
