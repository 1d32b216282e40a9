package dev.ridethrough.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Log;
import org.junit.jupiter.api.Test;

class ManifestTest {
  @Test
  void splitsLargeManifestIntoPartsThatEachListEveryOverlappingSeries() {
    SequenceRanges sequences = new SequenceRanges();
    sequences.addRange(0, 3);
    Series wideSeries = new Series(0, 200_000_000, 2);
    Manifest manifest = new Manifest(0, new Seal(wideSeries.endMillis(), 7), new BlockSet(), 0);
    manifest.blocks().addSequences(wideSeries, sequences);
    for (long startMillis = 0; startMillis < wideSeries.endMillis(); startMillis += 1_000) {
      manifest.blocks().addSequences(new Series(startMillis, startMillis + 1_000, 1), sequences);
    }

    long nextMillis = 0;
    for (Manifest part : manifest.splitBySize()) {
      assertThat(InputRecordCodec.encodeManifest(part).length)
          .isLessThanOrEqualTo(Log.MAX_RECORD_BYTES);
      assertThat(part.startMillis()).isEqualTo(nextMillis);
      nextMillis = part.getEndMillis();
      assertThat(part.blocks().sequencesBySeries().get(wideSeries)).isEqualTo(sequences);
      assertThat((long) part.blocks().sequencesBySeries().size())
          .isEqualTo(1 + (nextMillis - part.startMillis()) / 1_000);
    }
    assertThat(nextMillis).isEqualTo(manifest.getEndMillis());
  }
}
