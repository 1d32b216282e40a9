package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.TaskRunner;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.PreparedBatch;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.RejectedCodec;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.batch.RowValidity;
import dev.ridethrough.gateway.rejection.RejectedLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the first response to a batch from the rejected list, for a repeat whose parse is not
 * known to have found the same rows invalid. The repeat has the plan of the first attempt, so the
 * cause is another release or another content type.
 */
final class ResponseRestorer {
  /** An attempt lists its rejections at most this long before its commit. */
  private static final long MAX_LISTING_LEAD_MILLIS = 120_000;

  private final PreparedBatch batch;
  private final RowBatch rows;
  private final @Nullable String producerId;
  private final @Nullable Long sequence;
  private final @Nullable RowValidity expectedValidity;
  private final Instant earliestListingTime;

  /** The entries with the batch's producer and sequence. Some may belong to another body. */
  private final NavigableMap<Integer, Rejection> sequenceEntries = new TreeMap<>();

  /** Those that also have the text of the batch's row. */
  private final NavigableMap<Integer, Rejection> matchingEntries = new TreeMap<>();

  /** The entries of the attempt that is being read, in ascending order of their indexes. */
  private final List<RejectedRecord> listing = new ArrayList<>();

  private boolean hasTruncatedListing;
  private boolean hasEarlierEntry;

  /**
   * {@code unclaimedFromMillis} is at most the time of any commit without an {@code ResponseClaim}.
   */
  ResponseRestorer(PreparedBatch batch, long unclaimedFromMillis) {
    this.batch = batch;

    rows = Objects.requireNonNull(batch.rows());
    ProducerHeaders producer = batch.admission().request().producer();
    producerId = producer == null ? null : producer.id();
    sequence = producer == null ? null : producer.sequence();
    expectedValidity = Objects.requireNonNull(batch.admission().response()).validity();
    earliestListingTime =
        expectedValidity == null
            ? Instant.ofEpochMilli(unclaimedFromMillis - MAX_LISTING_LEAD_MILLIS)
            : Instant.MIN;
  }

  /** Reports the batch with its first response, or fails with {@code RESPONSE_UNAVAILABLE}. */
  void restoreResponse(
      RejectedLog rejectedLog, TaskRunner tasks, Callback<PreparedBatch> callback) {
    rejectedLog.scanRecords(
        this::addEntry,
        Callback.of(
            isTrimmed ->
                tasks.runTask(
                    () -> findReply(isTrimmed).map(batch::replaceReply),
                    restored ->
                        restored.ifPresentOrElse(
                            callback::handleSuccess,
                            () -> callback.handleFailure(createUnavailableException()))),
            callback::handleFailure));
  }

  private void addEntry(RejectedRecord entry) {
    if (entry.rejectedAt().isBefore(earliestListingTime)) {
      hasEarlierEntry = true;
    } else if (Objects.equals(producerId, entry.producerId())
        && Objects.equals(sequence, entry.producerSequence())
        && entry.index() < rows.getRowCount()) {
      Rejection rejection = new Rejection(entry.index(), entry.reason(), entry.message());
      sequenceEntries.put(entry.index(), rejection);
      if (expectedValidity == null) {
        if (!listing.isEmpty() && entry.index() <= listing.getLast().index()) {
          endListing();
        }
        listing.add(entry);
      }
      if (entry.record().equals(rows.getRowText(entry.index()))) {
        matchingEntries.put(entry.index(), rejection);
      }
    }
  }

  private Optional<IngestReply> findReply(boolean isTrimmed) {
    if (expectedValidity == null) {
      return isTrimmed && !hasEarlierEntry ? Optional.empty() : findUnclaimedReply();
    }
    // The text of an Arrow row is made of its parsed values, so it can differ between parses.
    return Stream.<Map<Integer, Rejection>>of(matchingEntries, sequenceEntries, Map.of())
        .flatMap(entries -> buildReply(entries).stream())
        .filter(reply -> RowValidity.fromReply(reply).equals(expectedValidity))
        .findFirst();
  }

  /** Without a hash to verify it, the list decides only where it is unambiguous. */
  private Optional<IngestReply> findUnclaimedReply() {
    NavigableMap<Integer, Rejection> entries = new TreeMap<>(matchingEntries);
    for (Rejection entry : sequenceEntries.values()) {
      if (entry.reason() == Rejection.Reason.INVALID
          && entries.putIfAbsent(entry.index(), entry) == null
          && !rows.isRejected(entry.index())) {
        return Optional.empty();
      }
    }
    endListing();
    // A row after a truncated listing may have been invalid, whatever this parse finds.
    AcceptedRange range = batch.admission().range();
    boolean hasUndecidedRow =
        hasTruncatedListing
            && IntStream.range(entries.isEmpty() ? 0 : entries.lastKey() + 1, rows.getRowCount())
                .anyMatch(
                    row ->
                        rows.isRejected(row)
                            || (rows.getEventTimeMillis(row) >= range.fromMillis()
                                && rows.getEventTimeMillis(row) <= range.untilMillis()));
    return hasUndecidedRow ? Optional.empty() : buildReply(entries);
  }

  private void endListing() {
    hasTruncatedListing |= !listing.isEmpty() && RejectedCodec.mayBeTruncated(listing);
    listing.clear();
  }

  /** Returns the reply in which exactly the invalid rows of {@code entries} are invalid. */
  private Optional<IngestReply> buildReply(Map<Integer, Rejection> entries) {
    boolean hasTimeLimit = !batch.admission().range().equals(AcceptedRange.ALL);
    List<Rejection> rejections = new ArrayList<>(entries.values());
    rejections.removeIf(entry -> !isInvalid(entry));
    for (Rejection rejection : batch.reply().rejections()) {
      if (isInvalid(entries.get(rejection.index()))) {
        continue;
      }
      if (!isInvalid(rejection)) {
        rejections.add(rejection);
      } else if (hasTimeLimit) {
        // This parse has no event time for the row, which may have been late or future.
        return Optional.empty();
      }
    }
    rejections.sort(Comparator.comparingInt(Rejection::index));
    return Optional.of(
        new IngestReply(
            rows.getRowCount() - rejections.size(), rejections, batch.reply().isUnconfirmed()));
  }

  private static boolean isInvalid(@Nullable Rejection rejection) {
    return rejection != null && rejection.reason() == Rejection.Reason.INVALID;
  }

  private static IngestRefusedException createUnavailableException() {
    return new IngestRefusedException(
        IngestRefusedException.Reason.RESPONSE_UNAVAILABLE,
        "this body was already committed under these producer headers, with another Content-Type"
            + " or by another release. The first response stands, and cannot be repeated. Send the"
            + " records that it rejected with a new sequence");
  }
}
