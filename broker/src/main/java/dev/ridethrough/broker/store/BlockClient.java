package dev.ridethrough.broker.store;

import dev.ridethrough.broker.store.StoreMessage.AppendReply;
import dev.ridethrough.broker.store.StoreMessage.Offer;
import dev.ridethrough.broker.store.StoreMessage.Push;
import dev.ridethrough.broker.store.StoreMessage.UsageReply;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogProblem;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Log.OffsetRange;
import dev.ridethrough.core.node.Log.ReadClass;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/**
 * Appends to and reads input partitions. Requests leave in {@link #doWork}, so the event loop calls
 * that after the node's own agent in every cycle.
 */
public final class BlockClient implements Agent {
  /** The bytes that one cursor fetches ahead of its reader, memory permitting. */
  public static final int FETCH_LIMIT_BYTES = 16 << 20;

  /** The offset that every append reports. */
  public static final long APPEND_OFFSET = OffsetClock.START_OFFSET;

  private final Clock clock;
  private final MetadataView metadata;
  private final Outbox outbox;
  private final FrameAppender appender;
  private final CursorTable cursors;
  private final UsagePoller usage;
  private final Queue<Callback<OffsetRange>> rangeCallbacks = new ArrayDeque<>();

  /** Reads prefer the store in {@code rack}. */
  public BlockClient(StoreEnvironment environment, String rack) {
    clock = environment.clock();
    metadata = new MetadataView(environment.metadata());
    outbox = new Outbox(environment.transport());
    appender = new FrameAppender(environment, metadata);
    cursors = new CursorTable(environment, metadata, outbox, rack);
    usage = new UsagePoller(environment, metadata, outbox);
    Transport transport = environment.transport();
    transport.setHandler(Channel.STORE_LIVE, this::handleMessages);
    transport.setHandler(Channel.STORE_REPLAY, this::handleMessages);
    transport.setHandler(
        Channel.STORE_REPLY,
        new Transport.Handler() {
          @Override
          public void handleMessage(String senderAddress, byte[] message) {
            handleMessages(senderAddress, message);
          }

          @Override
          public void handleDisconnect(String address) {
            appender.handleDisconnect(address, clock.getMonotonicMillis());
            cursors.handleDisconnect(address);
          }
        });
  }

  /**
   * Appends a record, as {@link Log#appendRecord} does. The offset that it reports is always the
   * start offset, so a reader that derives its position from appends selects by time alone.
   */
  public void appendRecord(
      LogPartition partition, long timestampMillis, byte[] value, Callback<Long> callback) {
    appender.appendRecord(partition, timestampMillis, value, callback);
  }

  /**
   * Opens a cursor on every record from the time of {@code start} on, present or future. It may
   * also return records that never become durable. Attempt 0 skips the records that arrived well
   * before the one with the offset of {@code start}; later attempts ignore the offset.
   */
  public LogCursor openCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    InputPosition position = attempt == 0 ? start : new InputPosition(0, start.timeMillis());
    return cursors.openCursor(
        partition, position, Long.MAX_VALUE, readClass == ReadClass.REPLAY, attempt);
  }

  /** Opens a replay cursor on the records that have exactly {@code timestampMillis}. */
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return cursors.openCursor(
        partition, new InputPosition(0, timestampMillis), timestampMillis, true, attempt);
  }

  /** Reports the range of all possible offsets. {@link LogCursor#hasReachedEnd} finds the end. */
  public void getOffsetRange(Callback<OffsetRange> callback) {
    rangeCallbacks.add(callback);
  }

  /** Reports the bytes that one replica of {@code topic} retains. */
  public void getTopicBytes(String topic, Callback<Long> callback) {
    usage.getTopicBytes(topic, callback);
  }

  /** Reports the least room for appends of any store that answers, or Long.MAX_VALUE. */
  public void getUsableBytes(Callback<Long> callback) {
    usage.getUsableBytes(callback);
  }

  /** Reports the room for appends that leave out the fullest store, if a quorum remains. */
  public void getQuorumUsableBytes(Callback<Long> callback) {
    usage.getQuorumUsableBytes(callback);
  }

  /** Describes a lasting backlog of appends, if there is one. */
  public Optional<LogProblem> findBacklog() {
    return appender.findBacklog();
  }

  /** While suspended, it sends no append. Their timeouts keep running. */
  public void setAppendsSuspended(boolean isSuspended) {
    appender.setSuspended(isSuspended);
  }

  @Override
  public int doWork() {
    long nowMillis = clock.getMonotonicMillis();
    if (metadata.refreshView()) {
      appender.handleMetadataChange();
      cursors.handleMetadataChange();
    }
    int workCount = rangeCallbacks.size();
    for (int count = workCount; count > 0; count--) {
      rangeCallbacks
          .remove()
          .handleSuccess(new OffsetRange(OffsetClock.START_OFFSET, Long.MAX_VALUE));
    }
    workCount += usage.finishPolls(nowMillis);
    workCount += appender.doWork(nowMillis) ? 1 : 0;
    cursors.doWork(nowMillis);
    outbox.flushMessages();
    return workCount;
  }

  private void handleMessages(String address, byte[] bytes) {
    for (StoreMessage message :
        MessageCodec.decodeMessages(address, SharedBuffer.wrapArray(bytes))) {
      switch (message) {
        case AppendReply reply -> appender.handleReply(address, reply, clock.getMonotonicMillis());
        case Offer offer -> cursors.handleOffer(address, offer);
        case Push push -> cursors.handlePush(address, push);
        case UsageReply reply -> usage.handleReply(address, reply);
        default -> {}
      }
    }
  }
}
