package dev.ridethrough.worker.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A standby's copies of one partition. There is a second one only while a new session is
 * incomplete, so that no copy is discarded before its replacement can serve a takeover.
 */
final class PartitionCopies {
  private static final int MAX_COPY_COUNT = 2;

  /** A sender that has sent nothing for this long has ended its session, or has failed. */
  private static final long IDLE_TIMEOUT_MILLIS = 5_000;

  private static final long GAP_TIMEOUT_MILLIS = 100;
  private static final int MAX_WAITING_COUNT = 64;

  private static final Comparator<StandbyCopy> PREFERENCE =
      Comparator.comparing(StandbyCopy::isComplete)
          .thenComparingLong(copy -> copy.getSealedTimeMillis().orElse(0));

  /** Oldest first. */
  private final List<StandbyCopy> copies = new ArrayList<>();

  /** Messages that have overtaken an earlier one. A new session would need all keys again. */
  private final List<BackupMessage> waitingMessages = new ArrayList<>();

  private long gapStartMillis;

  boolean isEmpty() {
    return copies.isEmpty() && waitingMessages.isEmpty();
  }

  void dropWaitingMessages() {
    waitingMessages.clear();
  }

  List<StandbyCopy> listCopies() {
    return copies;
  }

  /** Returns the copy from which a takeover is fastest. */
  @Nullable StandbyCopy findBestCopy() {
    return copies.size() == 1
        ? copies.getFirst()
        : copies.reversed().stream().max(PREFERENCE).orElse(null);
  }

  void removeCopies(Predicate<StandbyCopy> filter) {
    copies.removeIf(filter);
  }

  long countWaitingBytes() {
    return waitingMessages.stream()
        .flatMap(message -> message.entries().stream())
        .mapToLong(BackupEntry::estimateBytes)
        .sum();
  }

  /** Returns false if an earlier message of the session is lost. */
  boolean handleMessage(BackupMessage message, long nowMillis) {
    if (applyMessage(message, nowMillis)) {
      waitingMessages.sort(Comparator.comparingLong(BackupMessage::sequence));
      waitingMessages.removeIf(waiting -> applyMessage(waiting, nowMillis));
      return true;
    }
    gapStartMillis = waitingMessages.isEmpty() ? nowMillis : gapStartMillis;
    waitingMessages.add(message);
    if (nowMillis - gapStartMillis < GAP_TIMEOUT_MILLIS
        && waitingMessages.size() < MAX_WAITING_COUNT) {
      return true;
    }
    waitingMessages.clear();
    return false;
  }

  /** Returns false if an earlier message of the session is missing. */
  private boolean applyMessage(BackupMessage message, long nowMillis) {
    BackupSession session = message.session();
    StandbyCopy copy =
        copies.stream().filter(each -> each.getSession().equals(session)).findAny().orElse(null);
    if (copies.stream().anyMatch(each -> session.isReplacedBy(each.getSession()))) {
      return true;
    }
    if (copy == null && message.sequence() == 0) {
      copy = addCopy(session);
    }
    if (copy == null || message.sequence() > copy.getNextSequence()) {
      return false;
    }
    if (message.sequence() == copy.getNextSequence()) {
      copy.applyEntries(message.entries(), nowMillis);
      if (copy.isComplete()) {
        copies.removeIf(
            other ->
                other.getSession().isReplacedBy(session)
                    || nowMillis - other.getUpdatedAtMillis() >= IDLE_TIMEOUT_MILLIS);
      }
    }
    return true;
  }

  private StandbyCopy addCopy(BackupSession session) {
    if (copies.size() == MAX_COPY_COUNT) {
      StandbyCopy best = findBestCopy();
      copies.removeIf(copy -> !copy.equals(best));
    }
    copies.add(new StandbyCopy(session));
    return copies.getLast();
  }
}
