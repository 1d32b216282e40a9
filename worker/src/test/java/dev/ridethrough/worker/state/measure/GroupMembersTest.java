package dev.ridethrough.worker.state.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.worker.state.array.BitVector;
import dev.ridethrough.worker.state.vector.RowSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupMembersTest {
  @Test
  void findsMembersOfChangingGroupsWhileKeysAndGroupsAreAdded() {
    Random random = new Random(1);
    int[] groupOfKey =
        IntStream.range(0, 5_000).map(key -> random.nextInt(1 + key / 100)).toArray();
    GroupMembers members = new GroupMembers();
    for (int keyCount = 25; keyCount <= groupOfKey.length; keyCount += 25) {
      int groupCount = 1 + keyCount / 100;
      int[] groupSizes = new int[groupCount];
      IntStream.range(0, keyCount).forEach(key -> groupSizes[groupOfKey[key]]++);
      byte[] flags = new byte[groupCount];
      random.ints(random.nextInt(8), 0, groupCount).forEach(group -> flags[group] = 1);
      MemberTable table =
          new MemberTable(
              BitVector.createFull(keyCount),
              keyCount,
              groupOfKey,
              groupCount,
              new MeasureColumn[0],
              new RowSet(List.of(), true),
              null);

      assertThat(members.findMembers(table, flags, groupSizes).listIndexes())
          .isEqualTo(
              IntStream.range(0, keyCount).filter(key -> flags[groupOfKey[key]] == 1).toArray());
    }
  }
}
