package dev.ridethrough.verification.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The history of a job with allowed lateness that counts by record ID, so that each exact version
 * lists its records. Thread-safe.
 */
public final class RevisionHistory {
  /** One record, from the first attempt at its batch to the answer. */
  public record SentRecord(
      long id, boolean isAcknowledged, long sentAtMillis, long answeredAtMillis) {}

  /** One exact version of a window. */
  public record Revision(
      long version, long revision, boolean isFinal, Map<Long, Long> countsById) {}

  private record Receipt(Revision content, long receivedAtMillis) {}

  private record Window(
      long endMillis, Map<Long, SentRecord> recordsById, NavigableMap<Long, Receipt> receipts) {
    List<SentRecord> listAcknowledgedRecords() {
      return recordsById.values().stream().filter(SentRecord::isAcknowledged).toList();
    }

    Optional<Receipt> findFinalReceipt() {
      return receipts.values().stream().filter(receipt -> receipt.content().isFinal()).findFirst();
    }

    /** Returns Long.MAX_VALUE if no version has the record. */
    long findFirstReceiptMillis(SentRecord record) {
      return receipts.values().stream()
          .filter(receipt -> receipt.content().countsById().containsKey(record.id()))
          .mapToLong(Receipt::receivedAtMillis)
          .min()
          .orElse(Long.MAX_VALUE);
    }
  }

  private final long latenessMillis;
  private final long revisionIntervalMillis;
  private final Violations violations;
  private final NavigableMap<Long, Window> windowsByEnd = new TreeMap<>();

  public RevisionHistory(long latenessMillis, long revisionIntervalMillis, Violations violations) {
    this.latenessMillis = latenessMillis;
    this.revisionIntervalMillis = revisionIntervalMillis;
    this.violations = violations;
  }

  public synchronized void addRecord(long windowEndMillis, SentRecord record) {
    getWindow(windowEndMillis).recordsById().put(record.id(), record);
  }

  public synchronized void addRevision(
      long windowEndMillis, Revision revision, long receivedAtMillis) {
    Window window = getWindow(windowEndMillis);
    Receipt first =
        window.receipts().putIfAbsent(revision.version(), new Receipt(revision, receivedAtMillis));
    if (first != null && !first.content().equals(revision)) {
      reportViolation(Promise.VERSION_HAS_ONE_CONTENT, window, revision + " was " + first);
    }
  }

  /** Returns the end of the oldest window that has an acknowledged record and no final version. */
  public synchronized Optional<Long> findOldestUnfinishedEnd() {
    return windowsByEnd.values().stream()
        .filter(
            window ->
                window.findFinalReceipt().isEmpty() && !window.listAcknowledgedRecords().isEmpty())
        .map(Window::endMillis)
        .findFirst();
  }

  /** Checks the records of every version, and counts the versions. No batch may be in flight. */
  public synchronized long checkContents() {
    long versionCount = 0;
    for (Window window : windowsByEnd.values()) {
      Revision previous = null;
      for (Receipt receipt : window.receipts().values()) {
        checkRecords(window, receipt.content());
        if (previous != null) {
          checkSuccession(window, previous, receipt.content());
        }
        previous = receipt.content();
        versionCount++;
      }
      if (window.findFinalReceipt().isEmpty() && !window.listAcknowledgedRecords().isEmpty()) {
        reportViolation(Promise.FINAL_RESULT_FOLLOWS, window, "is not final");
      }
    }
    return versionCount;
  }

  /**
   * Returns the times from the acknowledgement of a late record to its revision, without faults.
   */
  public synchronized Distribution computeNormalDelays(List<FaultPeriod> faults) {
    List<Long> delaysMillis = new ArrayList<>();
    for (Window window : windowsByEnd.values()) {
      for (SentRecord record : window.listAcknowledgedRecords()) {
        long dueMillis = record.answeredAtMillis() + getNormalLimitMillis();
        if (record.sentAtMillis() > window.endMillis()
            && faults.stream()
                .noneMatch(fault -> fault.overlapsInterval(record.sentAtMillis(), dueMillis))) {
          delaysMillis.add(window.findFirstReceiptMillis(record) - record.answeredAtMillis());
        }
      }
    }
    return Distribution.ofValues(delaysMillis.stream().mapToLong(Long::longValue));
  }

  /** Revisions run below live work, so only their median is held to the limit without faults. */
  public synchronized void checkDelays(List<FaultPeriod> faults) {
    for (Window window : windowsByEnd.values()) {
      for (SentRecord record : window.listAcknowledgedRecords()) {
        long dueMillis =
            Math.max(window.endMillis(), record.answeredAtMillis()) + revisionIntervalMillis;
        if (window.findFirstReceiptMillis(record)
            > DelayChecker.computeExactDeadlineMillis(faults, dueMillis)) {
          reportViolation(Promise.REVISION_FOLLOWS, window, "lacks " + record + " at its deadline");
        }
      }
      long deadlineMillis =
          DelayChecker.computeExactDeadlineMillis(faults, window.endMillis() + latenessMillis);
      if (window.findFinalReceipt().map(Receipt::receivedAtMillis).orElse(0L) > deadlineMillis) {
        reportViolation(Promise.FINAL_RESULT_FOLLOWS, window, "is not final at its deadline");
      }
    }
    Distribution delays = computeNormalDelays(faults);
    if (delays.median() != null && delays.median() > getNormalLimitMillis()) {
      violations.addViolation(
          Promise.REVISION_FOLLOWS,
          "the median of %s exceeds limit_ms=%d".formatted(delays, getNormalLimitMillis()));
    }
  }

  private long getNormalLimitMillis() {
    return revisionIntervalMillis + DelayChecker.NORMAL_LIMIT_MILLIS;
  }

  /** A window closes after its end, so a record that was acknowledged by then is in revision 0. */
  private void checkRecords(Window window, Revision revision) {
    revision
        .countsById()
        .forEach(
            (id, count) -> {
              SentRecord record = window.recordsById().get(id);
              if (count != 1 || record == null || !record.isAcknowledged()) {
                reportViolation(
                    Promise.REVISION_COUNTS_ITS_RECORDS,
                    window,
                    "revision=%d has count=%d for id=%d, which is %s"
                        .formatted(revision.revision(), count, id, record));
              }
            });
    for (SentRecord record : window.listAcknowledgedRecords()) {
      if ((revision.isFinal() || record.answeredAtMillis() < window.endMillis())
          && !revision.countsById().containsKey(record.id())) {
        reportViolation(
            Promise.REVISION_COUNTS_ITS_RECORDS,
            window,
            "revision=%d final=%s lacks %s"
                .formatted(revision.revision(), revision.isFinal(), record));
      }
    }
  }

  private void checkSuccession(Window window, Revision older, Revision newer) {
    if (older.isFinal() || older.revision() > newer.revision()) {
      reportViolation(Promise.REVISION_ONLY_ADVANCES, window, newer + " follows " + older);
    } else if (older.revision() == newer.revision()
        ? !newer.countsById().equals(older.countsById())
        : !newer.countsById().keySet().containsAll(older.countsById().keySet())) {
      reportViolation(Promise.REVISION_COUNTS_ITS_RECORDS, window, newer + " follows " + older);
    }
  }

  private Window getWindow(long endMillis) {
    return windowsByEnd.computeIfAbsent(
        endMillis, _ -> new Window(endMillis, new HashMap<>(), new TreeMap<>()));
  }

  private void reportViolation(Promise promise, Window window, String evidence) {
    violations.addViolation(
        promise, "window_end=" + Instant.ofEpochMilli(window.endMillis()) + " " + evidence);
  }
}
