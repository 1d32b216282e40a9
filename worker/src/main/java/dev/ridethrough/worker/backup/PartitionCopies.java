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

  private static final Comparator<StandbyCopy> PREFERENCE =
      Comparator.comparing(StandbyCopy::isComplete)
          .thenComparingLong(copy -> copy.getSealedTimeMillis().orElse(0));

  /** Oldest first. */
  private final List<StandbyCopy> copies = new ArrayList<>();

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

  /** Returns false if an earlier message of the session is missing. */
  boolean applyMessage(BackupMessage message, long nowMillis) {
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
