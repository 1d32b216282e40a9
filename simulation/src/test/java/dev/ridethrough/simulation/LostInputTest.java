package dev.ridethrough.simulation;

import static dev.ridethrough.simulator.StoredPartition.REPLICA_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.simulation.InputFaultFixture.Mode;
import dev.ridethrough.simulator.RecordDefect;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Committed input records that all replicas lose before the current worker has read them. */
@ParameterizedClass
@CsvSource({"LIVE, false", "LIVE, true", "BACKFILL, false", "BACKFILL, true"})
class LostInputTest {
  private static final long TIMEOUT_MILLIS = 60_000;

  private final InputFaultFixture fixture;
  private final boolean restartsWorker;
  private final List<LogRecord> blocks;
  private final long windowEndMillis;

  LostInputTest(Mode mode, boolean restartsWorker) {
    this.restartsWorker = restartsWorker;
    fixture = new InputFaultFixture(mode);
    fixture.setReadsBlocked(true);
    blocks = fixture.postWindow();
    windowEndMillis = fixture.getLastWindowEnd();
  }

  @Test
  void reportsLostBlockUntilOneReplicaIsRepaired() {
    damageAllCopies(blocks.get(1), RecordDefect.SKIPPED);
    assertOnlyWindowIsUnavailable(blocks.getFirst());

    fixture.getInput().repairReplica(REPLICA_COUNT - 1);
    assertExactAndTrimmed();
  }

  @Test
  void reportsCorruptLastBlockUntilOneReplicaIsRepaired() {
    damageAllCopies(blocks.getLast(), RecordDefect.CORRUPT);
    assertOnlyWindowIsUnavailable(blocks.getFirst());

    fixture.getInput().repairReplica(1);
    assertExactAndTrimmed();
  }

  @Test
  void doesNotFinishWindowAsEmptyIfAllItsBlocksAreLost() {
    blocks.forEach(block -> damageAllCopies(block, RecordDefect.SKIPPED));
    assertOnlyWindowIsUnavailable(blocks.getFirst());

    fixture.getInput().repairReplica(0);
    assertExactAndTrimmed();
  }

  @Test
  void reportsDeletedPrefixUntilItsBlocksAreAppendedAgain() {
    fixture.getInput().trimBefore(blocks.get(2).offset());
    assertOnlyWindowIsUnavailable(blocks.get(2));

    blocks.subList(0, 2).forEach(fixture::appendCopy);
    assertExactAndTrimmed();
  }

  @Test
  void reportsTruncatedTailUntilItsBlocksAreAppendedAgain() {
    fixture.getInput().truncateTail(blocks.get(2).offset());
    assertOnlyWindowIsUnavailable(blocks.getFirst());

    blocks.subList(2, blocks.size()).forEach(fixture::appendCopy);
    assertExactAndTrimmed();
  }

  @Test
  void replacesLostSealThatOtherSealsFollow() {
    closeWindow().forEach(seal -> damageAllCopies(seal, RecordDefect.SKIPPED));
    resumeWorker();
    fixture.postAndCloseWindows(3);

    assertExactAndTrimmed();
  }

  @Test
  void replacesLostLastSeal() {
    closeWindow().forEach(seal -> damageAllCopies(seal, RecordDefect.SKIPPED));
    resumeWorker();

    fixture.assertExactWithin(TIMEOUT_MILLIS);
  }

  @Test
  void replacesSealOfTruncatedTail() {
    fixture.getInput().truncateTail(closeWindow().getFirst().offset());
    resumeWorker();

    fixture.assertExactWithin(TIMEOUT_MILLIS);
  }

  private void damageAllCopies(LogRecord record, RecordDefect defect) {
    for (int replicaIndex = 0; replicaIndex < REPLICA_COUNT; replicaIndex++) {
      fixture.getInput().setDefect(replicaIndex, record.offset(), defect);
    }
  }

  /** Returns the seals that the close appends. */
  private List<LogRecord> closeWindow() {
    List<LogRecord> seals = new ArrayList<>();
    Runnable removeListener = fixture.addSealListener(seals::add);
    fixture.closeWindows();
    removeListener.run();
    assertThat(seals).isNotEmpty();
    return seals;
  }

  private void resumeWorker() {
    if (restartsWorker) {
      fixture.restartWorker();
    } else {
      fixture.setReadsBlocked(false);
    }
  }

  private void assertOnlyWindowIsUnavailable(LogRecord firstRetainedBlock) {
    resumeWorker();
    fixture.postAndCloseWindows(20);
    fixture.assertExactWithin(TIMEOUT_MILLIS, windowEndMillis);
    fixture.runFor(TIMEOUT_MILLIS);

    WindowResult result = fixture.readResults().get(windowEndMillis);
    assertThat(result).as("result of the incomplete window").isNotNull();
    assertThat(result.status()).isEqualTo(ResultStatus.UNAVAILABLE);
    assertThat(result.reason()).isNotBlank();
    assertThat(getStartOffset()).isLessThanOrEqualTo(firstRetainedBlock.offset());
  }

  private void assertExactAndTrimmed() {
    fixture.assertExactWithin(TIMEOUT_MILLIS);
    fixture.runFor(TIMEOUT_MILLIS);
    assertThat(getStartOffset()).isGreaterThan(blocks.getLast().offset());
  }

  private long getStartOffset() {
    return fixture.getInput().getOffsetRange().startOffset();
  }
}
