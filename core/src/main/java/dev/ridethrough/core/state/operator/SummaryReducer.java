package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.plan.Reduction;

/** Reduces a {@link Summary} to a {@link Partial}, without an interval for each omitted key. */
record SummaryReducer(AggregationState state, Summary summary) {
  Partial buildPartial(Reduction reduction) {
    MemberTable table =
        switch (reduction) {
          case Reduction.TopMembers ranking -> createRankingTable(ranking.limit());
          case Reduction.MergedTopMembers _ -> createRankingTable(Integer.MAX_VALUE);
          default -> createKeyTable(summary.keys());
        };
    SlotGroups groups =
        new SlotGroups(table.groupOfSlot(), IntMapping.createIdentity(table.groupCount()), null);
    return PartialBuilder.buildPartial(
        new Snapshot(
            state.getSchema(), state.getDictionary(), table, groups, new BackupTracker(), false),
        reduction);
  }

  /**
   * Omitted members all have the same interval, so {@code limit + 1} of each group stand for all.
   * One of those is then unlisted, and so bounds the rest.
   */
  private MemberTable createRankingTable(int limit) {
    KeyDictionary dictionary = state.getDictionary();
    Summary ranked = summary.keepKeys(selectOmittedKeys(limit + 1L));
    int[] keyIds = ranked.keptIds();
    return new MemberTable(
        BitVector.createFull(keyIds.length),
        keyIds.length,
        dictionary.listGroupIds(keyIds),
        dictionary.getGroupCount(),
        ranked.keptValues(),
        dictionary.getMemberKeys(),
        keyIds);
  }

  private BitVector selectOmittedKeys(long countPerGroup) {
    int[] groupIds = state.getDictionary().getMemberKeys().getGroupIds();
    int[] counts = new int[state.getDictionary().getGroupCount()];
    BitVector keys = new BitVector();
    long[] words = summary.omittedKeys().getWords(0);
    for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        int keyId = wordIndex << 6 | Long.numberOfTrailingZeros(word);
        if (counts[groupIds[keyId]] < countPerGroup) {
          counts[groupIds[keyId]]++;
          keys.setBit(keyId);
        }
      }
    }
    return keys;
  }

  /** Returns a table of {@code keys} without their measures. */
  private MemberTable createKeyTable(BitVector keys) {
    KeyDictionary dictionary = state.getDictionary();
    return new MemberTable(
        keys,
        dictionary.getKeyCount(),
        dictionary.getMemberKeys().getGroupIds(),
        dictionary.getGroupCount(),
        new MeasureColumn[0],
        dictionary.getMemberKeys(),
        null);
  }
}
