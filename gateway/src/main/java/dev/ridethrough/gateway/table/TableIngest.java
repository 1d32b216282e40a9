package dev.ridethrough.gateway.table;

import dev.ridethrough.core.block.ColumnVector;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.table.OrderedAppender;
import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.IngestRefusedException;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.LedgerWriter;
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
  private final TablePublisher publisher;
  private final SortedMap<Integer, TableKeyLimit> limitsByTable = new TreeMap<>();
  private final List<RowQuery> runningQueries = new ArrayList<>();
  private final Deque<Supplier<RowQuery>> waitingQueries = new ArrayDeque<>();

  public TableIngest(NodeEnvironment environment, UUID jobId, LedgerClient ledger) {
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
    Long batchId = request.batchId();
    long requestId = batchId == null ? environment.random().nextLong() : batchId;
    ProducerHeaders producer = batchId == null ? null : request.producer();
    if (ledger.getState().getTables().getResponses().findEffectiveMillis(requestId).isPresent()) {
      reportOutcome(requestId, producer, callback);
      return;
    }
    storeChange(
        change,
        offsets -> new TableCommit(requestId, producer, change.tableIndex(), offsets, null),
        () -> reportOutcome(requestId, producer, callback),
        callback);
  }

  /**
   * Stores a batch of a table's Kafka topic. Reports whether it has applied, which it has not if
   * another reader was first.
   */
  public void commitMessages(TableChange change, TableTopic topic, Callback<Boolean> callback) {
    long requestId = environment.random().nextLong();
    storeChange(
        change,
        offsets -> new TableCommit(requestId, null, change.tableIndex(), offsets, topic),
        () ->
            callback.handleSuccess(
                ledger
                    .getState()
                    .getTables()
                    .getResponses()
                    .findEffectiveMillis(requestId)
                    .isPresent()),
        callback);
  }

  public TableTopic getTopic(int tableIndex) {
    return ledger.getState().getTableTopics().getTopic(tableIndex);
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

  private void storeChange(
      TableChange change,
      Function<List<List<Long>>, TableCommit> commitFactory,
      Runnable continuation,
      Callback<?> failureCallback) {
    if (change.tableIndex() >= ledger.getState().getPlan().tables().size()) {
      // A gateway may read an update in the control topic before it does in the ledger.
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
      long requestId, @Nullable ProducerHeaders producer, Callback<Long> callback) {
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
    } else {
      callback.handleFailure(new TimeoutException("the ledger did not accept the change in time"));
    }
  }
}
