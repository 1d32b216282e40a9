package dev.ridethrough.gateway.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.LegacyCommand;
import java.util.List;
import org.junit.jupiter.api.Test;

class LegacySourceTest {
  private final LegacySource source = new LegacySource(500);

  @Test
  void keepsOffsetsOfKnownPartitionsAndIgnoresDeletedTopicInVersion2() {
    source.openTopic("topic", List.of(0L, 7L), false);
    source.openTopic("topic", List.of(50L, 50L, 0L), false);
    assertThat(listOffsets()).containsExactly(0L, 7L, 0L);

    source.openTopic("successor", List.of(1L), false);
    source.openTopic("topic", List.of(0L, 0L), false);

    assertThat(listOffsets()).containsExactly(1L);
    assertThat(source.canAdvance(new LegacyCommand.Advance("topic", null, null, 0, List.of())))
        .isFalse();
  }

  @Test
  void resumesReplacedTopicInVersion5() {
    source.openTopic("topic", List.of(0L, 7L), true);
    source.openTopic("substitute", List.of(3L), true);
    assertThat(listOffsets()).containsExactly(0L);

    source.openTopic("topic", List.of(5L, 5L, 5L), true);

    assertThat(listOffsets()).containsExactly(0L, 7L, 0L);
  }

  @Test
  void ignoresSecondFormat1PositionOfSameVersion() {
    var position =
        new Format1SourceOffset(
            1, 8_000, "topic", null, List.of(new Format1SourceOffset.OffsetRange(3, 9)));
    source.applyFormat1(position);
    source.applyFormat1(new Format1SourceOffset(1, 0, "topic", null, List.of()));

    assertThat(source.exportPosition().format1Position()).isEqualTo(position);
    assertThat(source.computeWatermark()).isEqualTo(8_000);
    assertThat(listOffsets()).containsExactly(3L);
  }

  private List<Long> listOffsets() {
    return source.exportPosition().partitions().stream()
        .map(partition -> partition.committed().offset())
        .toList();
  }
}
