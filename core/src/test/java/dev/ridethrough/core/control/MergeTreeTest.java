package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.PartitionLayout;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MergeTreeTest {
  @Property(tries = 200, seed = "1")
  void givesEveryInputExactlyOneMerger(
      @ForAll @IntRange(min = 1, max = 500) int partitionCount,
      @ForAll @IntRange(min = 2, max = 200) int fanIn) {
    MergeTree tree = new MergeTree(new PartitionLayout(partitionCount, 1, fanIn));
    int totalInputCount = 0;
    for (MergerId merger : tree.listMergers()) {
      assertThat(tree.getInputCount(merger)).isBetween(1, fanIn);
      assertThat(tree.listMergers().get(tree.getOrdinal(merger))).isEqualTo(merger);
      for (int index = 0; index < tree.getInputCount(merger); index++) {
        int input = tree.getFirstInput(merger) + index;
        assertThat(
                merger.level() == 0
                    ? tree.getLeafMerger(input)
                    : tree.getParent(new MergerId(merger.level() - 1, input)))
            .isEqualTo(merger);
        totalInputCount++;
      }
    }
    assertThat(totalInputCount).isEqualTo(partitionCount + tree.listMergers().size() - 1);
    assertThat(tree.getParent(tree.getRoot())).isNull();
  }
}
