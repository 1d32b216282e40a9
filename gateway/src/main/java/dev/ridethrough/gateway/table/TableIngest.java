package dev.ridethrough.gateway.table;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.table.OrderedAppender;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.commit.CapacityGuard;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.LedgerWriter;
import dev.ridethrough.gateway.ledger.StagedLoads;
import dev.ridethrough.gateway.ledger.TableVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Changes and reads the tables of one job on one gateway; see {@link TableRecord}. */
public final class TableIngest {
  /** Each running query holds a cursor's fetches. */
  private static final int MAX_RUNNING_QUERY_COUNT = 4;

  private static final int MAX_WAITING_QUERY_COUNT = 256;

  private final NodeEnvironment environment;
  private final UUID jobId;
  private final LedgerClient ledger;
  private final CapacityGuard capacity;
  private final TablePublisher publisher;
  private final SortedMap<Integer, TableKeyLimit> limitsByTable = new TreeMap<>();
  private final List<RowQuery> runningQueries = new ArrayList<>();
  private final Deque<Supplier<RowQuery>> waitingQueries = new ArrayDeque<>();

  public TableIngest(
      NodeEnvironment environment, UUID jobId, LedgerClient ledger, CapacityGuard capacity) {
    this.capacity = capacity;
    this.environment = environment;
    this.jobId = jobId;
    this.ledger = ledger;
    publisher = new TablePublisher(environment, jobId, ledger);
  }

  /**
   * Stores a change, and reports its effective time, which is 0 for all times. After an {@link
   * IngestRefusedException} this attempt has no effect; after any other failure that is unknown.
   */
  public void commitChange(BatchRequest request, TableChange change, Callback<Long> callback) {
    commitChange(request, change, null, callback);
  }

  /** The same for a part of a load. A part that does not apply yet reports 0. */
  public void commitChange(
      BatchRequest request,
      TableChange change,
      TableCommit.@Nullable Part part,
      Callback<Long> callback) {
    Long batchId = request.batchId();
    long requestId = batchId == null ? environment.random().nextLong() : batchId;
    ProducerHeaders producer = batchId == null ? null : request.producer();
    if (hasApplied(requestId)) {
      reportOutcome(requestId, producer, part, callback);
      return;
    }
    storeChange(
        change,
        part != null && part.isAtomic() ? part : null,
        offsets -> new TableCommit(requestId, producer, change.tableIndex(), offsets, null, part),
        () -> reportOutcome(requestId, producer, part, callback),
        callback);
  }

  /**
   * Stores a batch of a table's Kafka topic. All attempts at it must have the same {@code batch}.
   */
  public void commitMessages(TopicBatch batch, Callback<TopicBatch.Outcome> callback) {
    TableChange change = batch.change();
    Function<List<List<Long>>, TableCommit> commitFactory =
        offsets ->
            new TableCommit(
                batch.requestId(), null, change.tableIndex(), offsets, batch.topic(), batch.part());
    Runnable continuation = () -> callback.handleSuccess(findOutcome(batch));
    if (!hasTable(change) || findOutcome(batch) != TopicBatch.Outcome.DELAYED) {
      continuation.run();
    } else if (batch.part() != null || change.rowCount() == 0) {
      // The reader of a reload counts the keys itself.
      appendChange(change, commitFactory, continuation, callback::handleFailure);
    } else {
      storeChange(
          change,
          null,
          commitFactory,
          continuation,
          Callback.of(
              _ -> {},
              cause -> {
                if (cause instanceof IngestRefusedException refusal
                    && refusal.getReason() == IngestRefusedException.Reason.TABLE_FULL) {
                  callback.handleSuccess(TopicBatch.Outcome.TABLE_FULL);
                } else {
                  callback.handleFailure(cause);
                }
              }));
    }
  }

  public TableTopic getTopic(int tableIndex) {
    return ledger.getState().getTableTopics().getTopic(tableIndex);
  }

  public boolean isAddedByUpdate(int tableIndex) {
    return ledger.getState().getTableTopics().isAddedByUpdate(tableIndex);
  }

  /** Shows why a table's topic cannot be read in the job's status; null clears it. Best effort. */
  public void setError(int tableIndex, @Nullable String message) {
    if (!Objects.equals(message, ledger.getState().getTableTopics().findError(tableIndex))) {
      ledger.submitUnlessPending(
          List.of(this, tableIndex), new LedgerCommand.SetTableError(tableIndex, message));
    }
  }

  /**
   * Reports the values of a key's row at the clock's time, with every change that was answered
   * before this call, as {@link Block#getValue} returns them. {@code keys} has one row.
   */
  public void readRow(
      int tableIndex, ColumnVector keys, Callback<Optional<List<@Nullable Object>>> callback) {
    ledger.readCurrentState(
        Callback.of(
            _ -> {
              if (waitingQueries.size() < MAX_WAITING_QUERY_COUNT) {
                waitingQueries.add(
                    () -> new RowQuery(environment, jobId, ledger, tableIndex, keys, callback));
              } else {
                callback.handleFailure(
                    new IngestRefusedException(
                        IngestRefusedException.Reason.OVERLOADED,
                        "%d reads of the job's tables are waiting on this gateway"
                            .formatted(MAX_WAITING_QUERY_COUNT)));
              }
            },
            callback::handleFailure));
  }

  /** Requires that the gateway has caught up with the ledger. */
  public int doWork() {
    if (ledger.getState().getPlan().tables().isEmpty()) {
      return 0;
    }
    publisher.publishIfDue();
    while (!waitingQueries.isEmpty() && runningQueries.size() < MAX_RUNNING_QUERY_COUNT) {
      runningQueries.add(waitingQueries.removeFirst().get());
    }
    int workCount = 0;
    for (RowQuery query : runningQueries) {
      workCount += query.runStep() ? 1 : 0;
    }
    runningQueries.removeIf(RowQuery::reportIfDone);
    for (int tableIndex : List.copyOf(limitsByTable.keySet())) {
      TableKeyLimit limit = Objects.requireNonNull(limitsByTable.get(tableIndex));
      workCount += limit.doWork();
      if (limit.isIdle()) {
        limit.close();
        limitsByTable.remove(tableIndex);
      }
    }
    return workCount;
  }

  public void handleDeletion(Exception cause) {
    waitingQueries.forEach(query -> runningQueries.add(query.get()));
    waitingQueries.clear();
    runningQueries.forEach(query -> query.failQuery(cause));
    runningQueries.clear();
    limitsByTable.values().forEach(limit -> limit.failRequests(cause));
    limitsByTable.values().forEach(TableKeyLimit::close);
    limitsByTable.clear();
  }

  /** A gateway may read an update in the control topic before it does in the ledger. */
  private boolean hasTable(TableChange change) {
    return change.tableIndex() < ledger.getState().getPlan().tables().size();
  }

  private boolean hasApplied(long requestId) {
    return ledger.getState().getTables().getResponses().findEffectiveMillis(requestId).isPresent();
  }

  private boolean hasLostParts(TableCommit.@Nullable Part part) {
    return part != null
        && part.isAtomic()
        && !ledger.getState().getTables().getStagedLoads().canAddPart(part);
  }

  private TopicBatch.Outcome findOutcome(TopicBatch batch) {
    if (hasApplied(batch.requestId())) {
      return TopicBatch.Outcome.APPLIED;
    }
    if (getTopic(batch.change().tableIndex()).commitCount() >= batch.topic().commitCount()) {
      return TopicBatch.Outcome.SUPERSEDED;
    }
    return hasLostParts(batch.part())
        ? TopicBatch.Outcome.LOAD_DROPPED
        : TopicBatch.Outcome.DELAYED;
  }

  /** {@code atomicPart} is null unless the change belongs to an atomic load. */
  private void storeChange(
      TableChange change,
      TableCommit.@Nullable Part atomicPart,
      Function<List<List<Long>>, TableCommit> commitFactory,
      Runnable continuation,
      Callback<?> failureCallback) {
    if (!hasTable(change)) {
      failureCallback.handleFailure(
          new IngestRefusedException(
              IngestRefusedException.Reason.OVERLOADED,
              "the gateway has not read the update that adds the table yet; retry, or use another"
                  + " gateway"));
      return;
    }
    limitsByTable
        .computeIfAbsent(
            change.tableIndex(), index -> new TableKeyLimit(environment, jobId, ledger, index))
        .admitChange(
            change,
            atomicPart,
            Callback.of(
                admitted ->
                    appendChange(
                        change,
                        commitFactory,
                        () -> {
                          admitted.finishChange();
                          continuation.run();
                        },
                        cause -> {
                          admitted.finishChange();
                          failureCallback.handleFailure(cause);
                        }),
                failureCallback::handleFailure));
  }

  private void appendChange(
      TableChange change,
      Function<List<List<Long>>, TableCommit> commitFactory,
      Runnable continuation,
      Consumer<Exception> failureHandler) {
    String refusal = capacity.admitTableChange(change);
    if (refusal != null) {
      failureHandler.accept(
          new IngestRefusedException(IngestRefusedException.Reason.OVERLOADED, refusal));
      return;
    }
    Consumer<LedgerWriter.Submission> commitHandler =
        _ -> {
          publisher.takeOwnership(ledger.getState().getTables().getVersion());
          continuation.run();
        };
    OrderedAppender.appendToShards(
        environment.log(),
        jobId,
        change.recordsByShard(),
        Callback.of(
            offsets ->
                ledger.submitCommand(
                    new LedgerCommand.CommitTable(commitFactory.apply(offsets)),
                    commitHandler,
                    failureHandler::accept),
            failureHandler::accept));
  }

  private void reportOutcome(
      long requestId,
      @Nullable ProducerHeaders producer,
      TableCommit.@Nullable Part part,
      Callback<Long> callback) {
    TableVersions versions = ledger.getState().getTables();
    OptionalLong effectiveMillis = versions.getResponses().findEffectiveMillis(requestId);
    if (effectiveMillis.isPresent()) {

      callback.handleSuccess(effectiveMillis.getAsLong());
    } else if (versions.getResponses().mayBeRemoved(producer)) {
      callback.handleFailure(
          new IngestRefusedException(
              IngestRefusedException.Reason.RESPONSE_UNAVAILABLE,
              "a table change with this Producer-Id and this or a later Producer-Sequence was"
                  + " committed, and its response is no longer stored. If this is a retry, its"
                  + " first response stands. Otherwise send it with an unused Producer-Id or a"
                  + " higher Producer-Sequence"));
    } else if (hasLostParts(part)) {
      callback.handleFailure(
          new IngestRefusedException(
              IngestRefusedException.Reason.RESPONSE_UNAVAILABLE,
              "the load cannot continue, so none of it applies: its parts must have consecutive sequences from 0, at most %d minutes apart, and fill at most %d log records"
                  .formatted(StagedLoads.TIMEOUT_MILLIS / 60_000, StagedLoads.MAX_OFFSET_COUNT)));
    } else {
      callback.handleFailure(new TimeoutException("the ledger did not accept the change in time"));
    }
  }
}
