package dev.ridethrough.gateway.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.entry.LedgerCommand;
import java.util.BitSet;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SequenceRunTest {
  @Property(tries = 200, seed = "1")
  void reachesExactlyTheUnbrokenPrefixInAnyOrderAndAcrossSnapshots(@ForAll long seed) {
    Random random = new Random(seed);
    SequenceRun run = new SequenceRun();
    BitSet answered = new BitSet();
    for (int step = 0; step < 100; step++) {
      int sequence = random.nextInt(answered.nextClearBit(0) + 6);
      long timeMillis = (sequence + 1) * 1_000L;
      EventTimeSummary summary = new EventTimeSummary(timeMillis, timeMillis, timeMillis, sequence);
      run.addSequence(
          sequence,
          new LedgerCommand.Commit(
              (long) sequence,
              AcceptedRange.ALL,
              TimeRanges.EMPTY,
              summary,
              null,
              false,
              new BlockRanges(),
              0,
              0,
              null,
              null),
          summary,
          true,
          1_700_000_000_000L);
      answered.set(sequence);
      ByteWriter snapshot = new ByteWriter();
      run.writeTo(snapshot);
      run = SequenceRun.readFrom(new ByteReader(snapshot.toByteArray()), 7);

      assertThat(run.getNextSequence()).isEqualTo(answered.nextClearBit(0));
      assertThat(run.getTracker().getReachedMillis()).isEqualTo(answered.nextClearBit(0) * 1_000L);
    }
  }
}
