package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableKeyLayout;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.runtime.kafka.SourceClient;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides which resolved messages a table applies, and keeps the others as its failures. */
final class TableMessageFilter implements AutoCloseable {
  private static final int MAX_LISTED_FAILURE_COUNT = 32;

  /** Map entries, a failure, and a typical cause. */
  private static final int FAILURE_BYTES = 320;

  /** The topic's keys cannot be followed without a {@link TableKeyIndex}. */
  static final class IndexRequiredException extends RuntimeException {}

  private final TablePlan table;
  private final boolean skipsInvalid;
  private final long maxRowCount;
  private final MemoryPool.Reservation memory;
  private final TableKeyEncodings encodings;
  private final PartitionerCheck partitioner;
  private final @Nullable TableKeyIndex index;
  private final String limitCause;
  private final boolean hasAllFailures;
  private final Map<Long, TableFailure> failuresByVersionHash = new LinkedHashMap<>();

  /** The versions that have a failure of the kind {@code KEY_LIMIT}. */
  private final Map<Long, LongSet> refusedVersionsByKeyHash = new HashMap<>();

  private TableTopic.InvalidMessages invalidMessages;

  /** Continues after {@code stored}, and closes {@code memory}. */
  TableMessageFilter(
      TablePlan table,
      TableTopic stored,
      int partitionCount,
      long maxRowCount,
      MemoryPool.Reservation memory) {
    this.table = table;
    this.maxRowCount = maxRowCount;
    this.memory = memory;
    KafkaEndpoint endpoint = Objects.requireNonNull(table.kafka());
    skipsInvalid = endpoint.skipInvalid() != null;
    encodings =
        new TableKeyEncodings(
            table.getKeyColumn().type(),
            endpoint.schemaRegistry() != null,
            stored.keyLayout().encodingBits());
    partitioner = new PartitionerCheck(stored.keyLayout(), partitionCount);
    index =
        stored.keyLayout().needsIndex() ? new TableKeyIndex(table.validFromIndex() != null) : null;
    limitCause =
        String.format(
            Locale.ROOT,
            "its key is new, and the table has its limit of %,d keys",
            table.getMaxKeyCount());
    invalidMessages = stored.invalidMessages();
    hasAllFailures = stored.failures().isComplete();
    stored.failures().listed().forEach(this::addFailure);
  }

  TableKeyEncodings getEncodings() {
    return encodings;
  }

  boolean hasIndex() {
    return index != null;
  }

  /** Returns the number of keys with a row, or 0 without an index. */
  long getRowCount() {
    return index == null ? 0 : index.getRowCount();
  }

  TableKeyLayout createLayout() {
    return partitioner.createLayout(encodings.getObservedBits(), hasIndex());
  }

  TableTopic.InvalidMessages getInvalidMessages() {
    return invalidMessages;
  }

  TableFailure.Summary summarizeFailures() {
    return new TableFailure.Summary(
        failuresByVersionHash.values().stream().limit(MAX_LISTED_FAILURE_COUNT).toList(),
        failuresByVersionHash.size(),
        !refusedVersionsByKeyHash.isEmpty());
  }

  /**
   * Returns the messages to apply. {@code isLoading} is whether they take effect together with all
   * earlier ones. Throws {@link IndexRequiredException}.
   */
  List<TableMessage> filterMessages(List<TableMessage> messages, boolean isLoading) {
    startBatch(messages.size(), isLoading);
    List<TableMessage> accepted = new ArrayList<>();
    for (TableMessage message : messages) {
      if (message.failure instanceof TableFailure failure
          && failure.kind() == TableFailure.Kind.INVALID) {
        invalidMessages =
            new TableTopic.InvalidMessages(
                invalidMessages.count() + 1,
                "partition=%d offset=%d: %s"
                    .formatted(message.partitionIndex, message.offset, failure.cause()));
      }
      if (acceptMessage(message, maxRowCount, true)) {
        accepted.add(message);
      }
    }
    return accepted;
  }

  /**
   * Takes messages that the table has read before, to restore what the ledger does not store.
   * Throws {@link IndexRequiredException}.
   */
  void replayMessages(List<TableMessage> messages) {
    startBatch(messages.size(), true);
    for (TableMessage message : messages) {
      boolean wasRefused =
          message.primaryKey != null
              && findFailure(message.hashPrimaryKey(), message.version)
                  instanceof TableFailure failure
              && failure.kind() == TableFailure.Kind.KEY_LIMIT;
      acceptMessage(message, wasRefused ? 0 : Long.MAX_VALUE, !hasAllFailures);
    }
  }

  @Override
  public void close() {
    memory.close();
  }

  private boolean acceptMessage(TableMessage message, long rowLimit, boolean updatesFailures) {
    TableKeyIndex.Outcome outcome =
        message.primaryKey == null ? null : checkOrder(message, rowLimit);
    if (!updatesFailures) {
      return false;
    }
    switch (outcome) {
      case null -> {
        removeFailureOfMessageKey(message);
        Optional.ofNullable(message.failure).ifPresent(this::addFailure);
      }
      case APPLIED -> {
        if (!failuresByVersionHash.isEmpty()) {
          removeFailureOfMessageKey(message);
          removeFailuresOfPrimaryKey(message);
        }
      }
      case OUTDATED -> {}
      case UNORDERED ->
          addFailure(
              message.createFailure(
                  TableFailure.Kind.AMBIGUOUS,
                  "a message of its primary key in another partition has the same Kafka timestamp,"
                      + " or a later one and has taken effect"));
      case REFUSED -> addFailure(message.createFailure(TableFailure.Kind.KEY_LIMIT, limitCause));
    }
    return outcome == TableKeyIndex.Outcome.APPLIED;
  }

  private TableKeyIndex.Outcome checkOrder(TableMessage message, long rowLimit) {
    if (index != null) {
      return index.addMessage(message, rowLimit);
    }
    if (!partitioner.addMessage(message)) {
      throw new IndexRequiredException();
    }
    return TableKeyIndex.Outcome.APPLIED;
  }

  private void addFailure(TableFailure failure) {
    if (!skipsInvalid || failure.kind() != TableFailure.Kind.INVALID) {
      removeFailure(failure.keyHash(), failure.version());
      failuresByVersionHash.put(
          TableKeyIndex.hashVersion(failure.keyHash(), failure.version()), failure);
      if (failure.kind() == TableFailure.Kind.KEY_LIMIT) {
        refusedVersionsByKeyHash
            .computeIfAbsent(failure.keyHash(), _ -> new LongOpenHashSet(1))
            .add(failure.version());
      }
    }
  }

  private @Nullable TableFailure findFailure(long keyHash, long version) {
    return failuresByVersionHash.get(TableKeyIndex.hashVersion(keyHash, version));
  }

  /** Several rows can share a key that is not the primary key, so that replaces no invalid one. */
  private void removeFailureOfMessageKey(TableMessage message) {
    TableFailure failure = findFailure(message.hashMessageKey(), message.version);
    if (failure != null
        && (failure.kind() != TableFailure.Kind.INVALID
            || !encodings.isObserved(TableKeyEncodings.Encoding.UNRELATED))) {
      removeFailure(failure.keyHash(), failure.version());
    }
  }

  /** A deletion also withdraws the versions for which the table has had no room. */
  private void removeFailuresOfPrimaryKey(TableMessage message) {
    long keyHash = message.hashPrimaryKey();
    removeFailure(keyHash, message.version);
    if (message.isDeletion && refusedVersionsByKeyHash.get(keyHash) instanceof LongSet versions) {
      for (long version : versions.toLongArray()) {
        removeFailure(keyHash, version);
      }
    }
  }

  private void removeFailure(long keyHash, long version) {
    failuresByVersionHash.remove(TableKeyIndex.hashVersion(keyHash, version));
    if (refusedVersionsByKeyHash.get(keyHash) instanceof LongSet versions
        && versions.remove(version)
        && versions.isEmpty()) {
      refusedVersionsByKeyHash.remove(keyHash);
    }
  }

  private void startBatch(int messageCount, boolean isLoading) {
    long keyCount = index == null ? 0 : index.getEntryCount() + 2L * messageCount;
    if (index != null) {
      index.startBatch(isLoading);
    }
    long byteCount =
        keyCount * TableKeyIndex.KEY_BYTES + (long) FAILURE_BYTES * failuresByVersionHash.size();
    if (!memory.tryResize(byteCount)) {
      throw new IllegalStateException(
          SourceClient.describeMemoryShortage(
              "the index of table=%s's keys and failed messages".formatted(table.name()),
              byteCount));
    }
  }
}
