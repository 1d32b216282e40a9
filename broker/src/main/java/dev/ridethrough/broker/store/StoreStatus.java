package dev.ridethrough.broker.store;

/**
 * The state of one block store.
 *
 * @param isCaughtUp whether it has verified and synced all that its peers held a few seconds ago
 * @param missingEntryCount the entries that a peer holds, and that this store has yet to copy
 * @param repairedEntryCount the entries copied from peers since the start
 * @param corruptEntryCount the entries found damaged or unreadable since the start
 */
public record StoreStatus(
    boolean isCaughtUp,
    long missingEntryCount,
    long storedBytes,
    long repairedEntryCount,
    long corruptEntryCount) {}
