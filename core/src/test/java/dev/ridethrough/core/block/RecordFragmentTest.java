package dev.ridethrough.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.time.LatePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RecordFragmentTest {
  private final InputRecordCodec codec = new InputRecordCodec(List.of(), 0);

  private static BlockSet createLateBlocks(long fromPosition, long position) {
    SequenceRanges sequences = new SequenceRanges();
    sequences.addRange(0, 1);
    BlockSet blocks = new BlockSet();
    for (long each = fromPosition; each < position; each++) {
      blocks.addSequences(Series.createLate(LatePosition.fromTime(each), 7), sequences);
    }
    return blocks;
  }

  private static RevisionManifest createManifest(long fromPosition, long position) {
    return new RevisionManifest(
        0,
        fromPosition,
        LatePosition.fromTime(position),
        createLateBlocks(fromPosition, position),
        fromPosition);
  }

  @Test
  void joinsTheManifestOfOnePaneFromReorderedAndRepeatedFragments() {
    Manifest manifest = new Manifest(0, new Seal(86_400_000, 1), createLateBlocks(0, 100_000), 0);
    List<byte[]> records =
        new ArrayList<>(
            InputRecordCodec.splitRecord(InputRecordCodec.encodeManifest(manifest)).reversed());
    records.addFirst(records.getFirst());
    FragmentAssembler assembler = new FragmentAssembler();

    assertThat(records).allMatch(record -> record.length <= Log.MAX_RECORD_BYTES);
    assertThat(
            records.stream()
                .map(record -> assembler.addFragment((RecordFragment) codec.decodeRecord(record)))
                .filter(Objects::nonNull)
                .map(codec::decodeRecord))
        .containsExactly(manifest);
  }

  @Test
  void extendsARevisionManifestOnlyWithoutAGap() {
    var next =
        (RevisionManifest)
            codec.decodeRecord(InputRecordCodec.encodeRevisionManifest(createManifest(5, 9)));

    assertThat(next.extendManifest(createManifest(0, 5))).isEqualTo(createManifest(0, 9));
    assertThat(next.extendManifest(createManifest(0, 4))).isEqualTo(createManifest(0, 4));
    assertThat(next.extendManifest(null)).isNull();
  }

  @Test
  void marksContinuationsAndFragmentsAsDerivedFromTheLedger() {
    assertThat(
            InputRecordCodec.isManifest(
                InputRecordCodec.encodeRevisionManifest(createManifest(5, 9))))
        .isTrue();
    assertThat(
            InputRecordCodec.splitRecord(
                InputRecordCodec.encodeRevisionManifest(createManifest(0, 100_000))))
        .allMatch(InputRecordCodec::isManifest);
  }
}
