package dev.ridethrough.worker.state.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Malformed input must be decoded to a usable value or cause a {@link FormatException}. */
class DecoderFuzzTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private int rejectedCount;

  @Test
  void decodersThrowOnlyFormatException() {
    for (long seed = 0; seed < Integer.getInteger("seedCount", 150); seed++) {
      RandomJob job = new RandomJob(seed);
      job.addRows();
      ScaleHints hints = job.createHints();
      job.restorePartition(hints, true);
      AggregationState state = job.getState(0);
      int heldKeyCount = state.getKeyCount() / 2;
      fuzzDecoder(
          state.encodeKeys(0, heldKeyCount),
          bytes -> new AggregationState(job.plan, 0, 0).appendKeys(bytes));
      fuzzDecoder(hints.encodeHints(), bytes -> ScaleHints.decodeHints(job.plan, 0, bytes));
      fuzzDecoder(
          state.encodeBackup(job.getParts(0), job.createCompleteness(hints)),
          bytes -> {
            AggregationState replica =
                OperatorFixtures.createReplica(job.plan, 0, state, state.getKeyCount());
            replica.encodePartial(job.reductions.getLast(), List.of(replica.decodeBackup(bytes)));
          });
      for (Reduction reduction : job.reductions) {
        fuzzDecoder(
            state.encodePartial(reduction, job.getParts(0)),
            bytes -> {
              PartialMerger merger = new PartialMerger(job.plan, reduction);
              merger.addPartial(bytes);
              ReducedTable.fromMerger(merger);
            });
      }
    }
    assertThat(rejectedCount).isGreaterThan(1000);
  }

  private void fuzzDecoder(byte[] validBytes, Consumer<byte[]> decoder) {
    decoder.accept(validBytes);
    byte[] truncated = Arrays.copyOf(validBytes, random.nextInt(validBytes.length));
    assertThatThrownBy(() -> decoder.accept(truncated)).isInstanceOf(FormatException.class);
    for (int trial = 0; trial < 30; trial++) {
      byte[] bytes = validBytes.clone();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt());
      }
      try {
        decoder.accept(bytes);
      } catch (FormatException _) {
        rejectedCount++;
      }
    }
  }
}
