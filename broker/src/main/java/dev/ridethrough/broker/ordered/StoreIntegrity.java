package dev.ridethrough.broker.ordered;

import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Whether a block store still holds every entry that it has acknowledged, from best to worst. See
 * {@code journal/store-integrity.md}.
 */
public enum StoreIntegrity {
  /** It does, or it has since copied all that its peers hold. */
  CURRENT,
  /** Its disk looks intact, but may be an old copy. */
  UNVERIFIED,
  /** Its disk is known to be empty, old or corrupt. */
  DAMAGED;

  private static final List<StoreIntegrity> VALUES = List.of(values());

  /** Returns {@code DAMAGED} for an unknown code. */
  public static StoreIntegrity decodeValue(long code) {
    return code >= 0 && code < VALUES.size() ? VALUES.get((int) code) : DAMAGED;
  }

  public int getCode() {
    return VALUES.indexOf(this);
  }

  /**
   * Returns whether the silent stores of a partition may hold the only copy of an acknowledged
   * entry. As for the voters, at most one unverified disk is assumed to be old while a store is
   * silent.
   *
   * @param liveStores the states of all other stores of the partition
   * @param redundantCount see {@link BrokerMetadata#countRedundantStores}
   */
  public static boolean mayHideEntries(
      long silentCount, Collection<StoreIntegrity> liveStores, int redundantCount) {
    int lostCount =
        Collections.frequency(liveStores, DAMAGED) + (liveStores.contains(UNVERIFIED) ? 1 : 0);
    return silentCount > 0 && silentCount + lostCount > redundantCount;
  }
}
