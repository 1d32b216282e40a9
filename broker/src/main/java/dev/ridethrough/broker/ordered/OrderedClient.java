package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import dev.ridethrough.broker.ordered.BrokerMetadata.Topic;
import dev.ridethrough.core.log.CursorChecks;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client of the ordered topics and the metadata, confined to one event loop. Methods with the
 * names of {@link Log}'s have its contracts. Each call takes effect at most once, and all calls
 * with a callback are linearizable.
 *
 * <p>It throws on the event loop once the brokers have lost a commit that it has seen.
 */
public final class OrderedClient implements Agent {
  private final Clock clock;
  private final RandomGenerator random;
  private final ClusterBinding binding;
  private final MessageLink link;
  private final MetadataCache view;
  private final RequestSender sender;
  private final PayloadUploader uploader;
  private final AppendWindow window;
  private final HistoryChecker historyChecker;
  private final Map<Long, OrderedCursor> cursors = new LinkedHashMap<>();
  private final Map<Command, List<Callback<Long>>> trimCallbacks = new HashMap<>();
  private long nextCursorCheckMillis = Long.MIN_VALUE;
  private boolean wasBound;

  /** Uses the cluster to which most of {@code bootstrapAddresses} belong. */
  public OrderedClient(
      List<String> bootstrapAddresses, Clock clock, RandomGenerator random, Transport transport) {
    this(bootstrapAddresses, clock, random, transport, null);
  }

  /** Uses only the cluster that {@code clusterIdSupplier} names, and none while it returns 0. */
  public OrderedClient(
      List<String> bootstrapAddresses,
      Clock clock,
      RandomGenerator random,
      Transport transport,
      @Nullable LongSupplier clusterIdSupplier) {
    this.clock = clock;
    this.random = random;
    long clientId = random.nextLong(1, Long.MAX_VALUE);
    binding = new ClusterBinding(bootstrapAddresses.size(), clock, clusterIdSupplier);
    link = new MessageLink(transport, binding::createOrigin);
    view = new MetadataCache(bootstrapAddresses, clock, link, clientId);
    sender = new RequestSender(clientId, clock, link, view);
    uploader = new PayloadUploader(clientId, clock, link, view);
    historyChecker = new HistoryChecker(link, view);
    window = new AppendWindow(clock, view);
    link.setHandler(Transport.Channel.ORDERED_REPLY, this::handleMessage, this::handleDisconnect);
    link.setHandler(Transport.Channel.ORDERED_BULK_REPLY, this::handleMessage, _ -> {});
  }

  @Override
  public int doWork() {
    long nowMillis = clock.getMonotonicMillis();
    if (!wasBound && binding.isBound()) {
      // The link has dropped everything but the status requests.
      wasBound = true;
      sender.retryAtOnce();
      cursors.values().forEach(OrderedCursor::restartFetch);
    }
    view.pollStatus(nowMillis, isDelayTolerant());
    sender.retryRequests(nowMillis);
    uploader.retryUploads(nowMillis);
    historyChecker.sendQueries(nowMillis);
    window.advanceQueues(nowMillis);
    if (nowMillis >= nextCursorCheckMillis) {
      nextCursorCheckMillis = nowMillis + CursorChecks.computePauseMillis(cursors.size());
      cursors.values().removeIf(OrderedCursor::isClosed);
      cursors.values().forEach(cursor -> cursor.retryFetch(nowMillis));
    }
    return 0;
  }

  private void handleDisconnect(String address) {
    sender.handleDisconnect(address);
    cursors.values().forEach(cursor -> cursor.handleDisconnect(address));
  }

  private boolean isDelayTolerant() {
    for (OrderedCursor cursor : cursors.values()) {
      if (!cursor.isDelayTolerant()) {
        return false;
      }
    }
    return !cursors.isEmpty();
  }

  private void handleMessage(String address, Message message, MessageLink.Origin origin) {
    if (binding.admitResponse(address, message, origin)) {
      handleResponse(address, message);
    } else if (message instanceof Message.Status status) {
      binding.checkVoters(view.listVoters());
      if (origin.clusterId() == 0 || !binding.isBound()) {
        view.recordLiveBrokers(status);
      }
    }
  }

  private void handleResponse(String address, Message message) {
    switch (message) {
      case Message.Reply reply -> {
        reply.status().ifPresent(status -> view.handleStatus(address, status));
        sender.handleReply(address, reply);
      }
      case Message.Records records -> {
        OrderedCursor cursor = cursors.get(records.cursorId());
        if (cursor != null) {
          cursor.handleRecords(address, records);
        }
      }
      case Message.Status status -> {
        view.handleStatus(address, status);
        uploader.resetIdleVoter(address);
        status.leaderAddress().filter(address::equals).ifPresent(sender::handleLeaderContact);
      }
      case Message.PayloadSynced synced -> uploader.handleSync(address, synced.id());
      case Message.HistoryAnswer answer -> historyChecker.handleAnswer(answer);
      default -> {}
    }
  }

  /**
   * Makes cursors try the voter in {@code rack}, which is the first to answer if racks are distant.
   */
  public void setRack(String rack) {
    view.setRack(rack);
  }

  /** Returns the ID of this client's cluster, or 0 while it is unknown. */
  public long getClusterId() {
    return binding.getClusterId();
  }

  /** Returns the latest commit that this client has seen. In a callback it covers that call. */
  public HistoryPosition getHistoryPosition() {
    return binding.getPosition();
  }

  /** Reports whether the committed history has {@code position}, within its last 1,024 terms. */
  public void checkHistory(HistoryPosition position, Callback<Boolean> callback) {
    // After the read, only a voter that has applied every earlier commit answers this client.
    listTopics(
        Callback.of(
            _ -> historyChecker.addQuery(position, callback, clock.getMonotonicMillis()),
            callback::handleFailure));
  }

  /**
   * Returns the cached metadata. It includes this client's own changes in their callbacks, apart
   * from trim times.
   */
  public BrokerMetadata getMetadata() {
    return view.getMetadata();
  }

  /** Asks the voters for newer metadata soon. Frequent calls are cheap. */
  public void refreshMetadata() {
    view.requestRefresh();
  }

  /** Returns null if no voter has recently named a leader. */
  public @Nullable String getLeaderAddress() {
    return view.findStatus()
        .filter(_ -> view.isStatusRecent())
        .flatMap(Message.Status::leaderAddress)
        .orElse(null);
  }

  /**
   * Returns a guess from the bootstrap addresses until a broker that knows a leader has answered.
   */
  public int getVoterCount() {
    return view.listVoters().size();
  }

  /** Returns the IDs of the brokers that have reported recently, also without a leader. */
  public List<String> listLiveBrokers() {
    return view.listLiveBrokers().stream().map(LiveBroker::id).toList();
  }

  /** Returns the state of the stores according to the cached metadata and status. */
  public StoreOutage getStoreOutage() {
    return new StoreOutage(getMetadata(), view.listLiveBrokers());
  }

  /** Returns the brokers, also while no quorum can confirm them. Use it only for display. */
  public List<BrokerMetadata.Broker> listKnownBrokers() {
    return view.listBrokers();
  }

  /** Reports no tolerated loss while no voter names a leader. */
  public Redundancy getRedundancy() {
    return new Redundancy(
        getMetadata().faultTolerance(),
        view.findStatus()
            .filter(_ -> view.isStatusRecent())
            .map(Message.Status::toleratedRackLossCount)
            .orElse(0));
  }

  /** Returns the least free disk space of any live broker, or Long.MAX_VALUE if it is unknown. */
  public long getUsableBytes() {
    return view.findStatus().map(Message.Status::usableBytes).orElse(Long.MAX_VALUE);
  }

  public void appendRecord(
      String topic, long timestampMillis, byte[] value, Callback<Long> callback) {
    if (value.length > Log.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "length=%d exceeds MAX_RECORD_BYTES=%d".formatted(value.length, Log.MAX_RECORD_BYTES));
    }
    window.addAppend(
        topic,
        value.length,
        completion ->
            uploader.prepareRecord(
                topic,
                timestampMillis,
                value,
                Callback.of(
                    record ->
                        submitCommand(
                            new Command.Append(topic, record), List::getFirst, completion),
                    completion::handleFailure)),
        callback);
  }

  /**
   * Appends consecutive records with their offsets and timestamps, and reports the end offset. An
   * empty topic starts at the first offset, records before the end are skipped, and a gap fails.
   */
  public void importRecords(String topic, List<LogRecord> records, Callback<Long> callback) {
    if (records.isEmpty()
        || IntStream.range(0, records.size())
            .anyMatch(
                index -> records.get(index).offset() != records.getFirst().offset() + index)) {
      throw new IllegalArgumentException(
          "records for topic %s are empty or not consecutive".formatted(topic));
    }
    List<LogRecord> copy = List.copyOf(records);
    window.addAppend(
        topic,
        0,
        completion -> new RecordImport(topic, copy, sender, completion).startImport(uploader),
        callback);
  }

  /**
   * Makes a topic continue at {@code offset} or later, and reports the end offset. A topic that
   * ends earlier loses its records, since it can have no gap.
   */
  public void importEndOffset(String topic, long offset, Callback<Long> callback) {
    Command command = new Command.Import(topic, offset, List.of());
    Callback<Long> trimCallback =
        Callback.of(_ -> submitCommand(command, List::getFirst, callback), callback::handleFailure);
    getOffsetRange(
        topic,
        Callback.of(
            range -> {
              if (range.endOffset() < offset) {
                trimBefore(topic, range.endOffset(), trimCallback);
              } else {
                callback.handleSuccess(range.endOffset());
              }
            },
            callback::handleFailure));
  }

  public LogCursor openCursor(String topic, long offset) {
    long cursorId = random.nextLong();
    OrderedCursor cursor = new OrderedCursor(cursorId, topic, offset, clock, link, view);
    cursors.put(cursorId, cursor);
    return cursor;
  }

  public void getOffsetRange(String topic, Callback<Log.OffsetRange> callback) {
    submitCommand(
        new Command.Describe(topic),
        values -> new Log.OffsetRange(values.get(0), values.get(1)),
        callback);
  }

  public void getTopicBytes(String topic, Callback<Long> callback) {
    submitCommand(new Command.Describe(topic), List::getLast, callback);
  }

  public void trimBefore(String topic, long offset, Callback<Long> callback) {
    submitCommand(new Command.Trim(topic, offset), List::getFirst, callback);
  }

  public void createTopics(List<TopicSpec> topics, Callback<Integer> callback) {
    List<Command.NewTopic> newTopics =
        topics.stream()
            .map(
                topic ->
                    new Command.NewTopic(
                        topic.name(), topic.partitionCount(), topic.usesAppendTime()))
            .toList();
    submitCommand(
        new Command.CreateTopics(newTopics), values -> values.getFirst().intValue(), callback);
  }

  public void deleteTopics(List<String> topics, Callback<Integer> callback) {
    submitCommand(
        new Command.DeleteTopics(List.copyOf(topics)),
        values -> values.getFirst().intValue(),
        callback);
  }

  public void listTopics(Callback<List<String>> callback) {
    submitCommand(
        new Command.ReadMetadata(),
        _ -> getMetadata().topics().stream().map(Topic::name).toList(),
        callback);
  }

  /**
   * Raises the trim time of an input topic, and reports the resulting one. Equal calls, as for each
   * of a topic's partitions, share one command.
   */
  public void trimInput(String topic, long timeMillis, Callback<Long> callback) {
    Command.TrimInput command = new Command.TrimInput(topic, timeMillis);
    List<Callback<Long>> callbacks = trimCallbacks.computeIfAbsent(command, _ -> new ArrayList<>());
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      submitCommand(
          command,
          List::getFirst,
          Callback.of(
              trimTimeMillis -> {
                trimCallbacks.remove(command);
                callbacks.forEach(waiter -> waiter.handleSuccess(trimTimeMillis));
              },
              cause -> {
                trimCallbacks.remove(command);
                callbacks.forEach(waiter -> waiter.handleFailure(cause));
              }));
    }
  }

  /** Clears a partition's earlier stores. Fails unless it still has {@code expectedStores}. */
  public void releaseEarlierStores(
      String topic, int partitionIndex, StoreSet expectedStores, Callback<Long> callback) {
    submitCommand(
        new Command.ReleaseStores(topic, partitionIndex, expectedStores), List::getFirst, callback);
  }

  /**
   * Changes a broker's state, and reports the metadata version. Its partitions and its vote then
   * move by themselves. Fails with a {@link RefusedCommandException} if too few active brokers
   * would remain.
   */
  public void setBrokerState(String brokerId, BrokerState state, Callback<Long> callback) {
    submitCommand(new Command.SetBrokerState(brokerId, state), List::getFirst, callback);
  }

  /**
   * Like {@link #setBrokerState} with DRAINING, but also refuses to leave the replicas fewer racks.
   */
  public void drainBroker(String brokerId, Callback<Long> callback) {
    submitCommand(new Command.DrainBroker(brokerId), List::getFirst, callback);
  }

  private <T> void submitCommand(
      Command command, Function<List<Long>, T> decoder, Callback<T> callback) {
    sender.submitCommand(
        command,
        Callback.of(
            values -> callback.handleSuccess(decoder.apply(values)), callback::handleFailure));
  }
}
