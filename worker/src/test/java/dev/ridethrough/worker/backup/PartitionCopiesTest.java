package dev.ridethrough.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PartitionCopiesTest {
  private static final BackupSession FIRST = new BackupSession(7, 0);
  private static final BackupSession SECOND = new BackupSession(7, 1);

  private final PartitionCopies copies = new PartitionCopies();

  @Test
  void keepsCopyUntilItsReplacementIsComplete() {
    copies.handleMessage(createPosition(FIRST, 0, true), 0);
    copies.handleMessage(createPosition(SECOND, 0, false), 60_000);
    assertThat(copies.findBestCopy().getSession()).isEqualTo(FIRST);

    copies.handleMessage(createPosition(SECOND, 1, true), 60_000);
    assertThat(copies.listCopies()).extracting(StandbyCopy::getSession).containsExactly(SECOND);
  }

  @Test
  void appliesReorderedMessagesWithoutANewSession() {
    assertThat(List.of(2, 1, 0, 3))
        .allMatch(sequence -> copies.handleMessage(createPosition(FIRST, sequence, true), 0));

    assertThat(copies.findBestCopy().getNextSequence()).isEqualTo(4);
  }

  @Test
  void requestsNewSessionAfterLostMessage() {
    copies.handleMessage(createPosition(FIRST, 0, true), 0);
    copies.handleMessage(createPosition(FIRST, 2, true), 0);

    assertThat(copies.handleMessage(createPosition(FIRST, 3, true), 2_000)).isFalse();
    assertThat(copies.findBestCopy().getNextSequence()).isOne();
  }

  private static BackupMessage createPosition(
      BackupSession session, long sequence, boolean isComplete) {
    BackupEntry position = new BackupEntry.Position(sequence, 1, 0, isComplete);
    return new BackupMessage(new UUID(0, 0), 0, session, false, sequence, List.of(position), 0);
  }
}
