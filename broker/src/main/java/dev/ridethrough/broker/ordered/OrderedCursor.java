package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Clock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads an ordered topic by long polls. If its voter has no answer for a moment, it polls the other
 * voters too, and stays with whichever answers first. So no failure needs to be detected.
 */
final class OrderedCursor implements LogCursor {
  private static final int FETCH_BYTES = 4 << 20;

  /** The other voters only offer a larger record, so that it normally crosses the network once. */
  private static final int HEDGE_FETCH_BYTES = 16 << 10;

  private static final long HEDGE_DELAY_MILLIS = 50;

  /** With so few readers, one at the topic's end polls all voters at once, and the first wins. */
  private static final int MAX_PARALLEL_READER_COUNT = 16;

  private static final int PARALLEL_FETCH_BYTES = 256 << 10;

  /** Further readers of a topic delay the hedge, which bounds the voters' load. */
  private static final int READERS_PER_HEDGE_MILLI = 5;

  /**
   * Exceeds the control topic's tick interval, so that a tolerant reader normally has one source.
   */
  private static final long TOLERANT_DELAY_MILLIS = 1_400;

  private static final long MIN_RETRY_DELAY_MILLIS = 400;
  private static final long MAX_RETRY_DELAY_MILLIS = 1_600;
  private static final long MIN_OFFER_DELAY_MILLIS = 80;
  private static final long MAX_OFFER_DELAY_MILLIS = 640;

  /** A distant source that answers before the hedge would otherwise never be replaced. */
  private static final long LOCAL_PROBE_INTERVAL_MILLIS = 2_000;

  private final long cursorId;
  private final String topic;
  private final Clock clock;
  private final MessageLink link;
  private final MetadataCache view;
  private final Queue<LogRecord> records = new ArrayDeque<>();
  private final Queue<String> offerAddresses = new ArrayDeque<>();
  private String sourceAddress = "";
  private long nextOffset;
  private long knownEndOffset;
  private long bufferedBytes;
  private long hedgeDelayMillis = HEDGE_DELAY_MILLIS;
  private int hedgeFetchBytes = HEDGE_FETCH_BYTES;
  private long offerDelayMillis = MIN_OFFER_DELAY_MILLIS;
  private long retryDelayMillis;
  private long hedgeMillis;
  private long retryMillis;
  private long switchMillis;
  private long fetchStartMillis;
  private long localProbeMillis = Long.MIN_VALUE;
  private boolean isDelayTolerant;
  private boolean hasSourceAnswered;
  private boolean isFetching;
  private boolean isClosed;

  OrderedCursor(
      long cursorId, String topic, long offset, Clock clock, MessageLink link, MetadataCache view) {
    this.cursorId = cursorId;
    this.topic = topic;
    this.clock = clock;
    this.link = link;
    this.view = view;
    nextOffset = offset;
    startFetch();
  }

  @Override
  public @Nullable LogRecord pollRecord() {
    LogRecord record = records.poll();
    if (record != null) {
      bufferedBytes -= record.byteCount();
      startFetch();
    }
    return record;
  }

  @Override
  public boolean mayHaveRecord() {
    return !records.isEmpty();
  }

  @Override
  public void close() {
    isClosed = true;
    records.clear();
  }

  @Override
  public void setDelayTolerant(boolean isTolerant) {
    isDelayTolerant = isTolerant;
  }

  boolean isDelayTolerant() {
    return isDelayTolerant;
  }

  boolean isClosed() {
    return isClosed;
  }

  void restartFetch() {
    isFetching = false;
    startFetch();
  }

  private void startFetch() {
    if (!isFetching && bufferedBytes < FETCH_BYTES) {
      long nowMillis = clock.getMonotonicMillis();
      isFetching = true;
      fetchStartMillis = nowMillis;
      hedgeMillis = nowMillis + hedgeDelayMillis;
      retryDelayMillis = Math.max(MIN_RETRY_DELAY_MILLIS, 2 * offerDelayMillis);
      fetchFromSource(nowMillis);
      probeLocalVoter(nowMillis);
    }
  }

  private void probeLocalVoter(long nowMillis) {
    if (nowMillis >= localProbeMillis && !isDelayTolerant) {
      localProbeMillis = nowMillis + LOCAL_PROBE_INTERVAL_MILLIS;
      String address = view.findLocalVoter();
      if (address != null && !address.equals(sourceAddress)) {
        link.sendMessage(
            address, new Message.Fetch(cursorId, topic, nextOffset, HEDGE_FETCH_BYTES));
      }
    }
  }

  private void fetchFromSource(long nowMillis) {
    List<String> voters = view.listVoters();
    if (!voters.contains(sourceAddress)) {
      sourceAddress = voters.get(Math.floorMod(cursorId, voters.size()));
    }
    retryMillis = nowMillis + retryDelayMillis;
    link.sendMessage(sourceAddress, new Message.Fetch(cursorId, topic, nextOffset, FETCH_BYTES));
  }

  void retryFetch(long nowMillis) {
    // With a backlog, silence shows a failure, and the wait would add to the time of the catch-up.
    boolean expectsSilence = isDelayTolerant && nextOffset >= knownEndOffset;
    if (!isFetching || (expectsSilence && nowMillis < fetchStartMillis + TOLERANT_DELAY_MILLIS)) {
      return;
    }
    if (!offerAddresses.isEmpty() && nowMillis >= switchMillis) {
      sourceAddress = offerAddresses.remove();
      switchMillis = nowMillis + 2 * offerDelayMillis;
      fetchFromSource(nowMillis);
    } else if (nowMillis >= retryMillis) {
      retryDelayMillis = Math.min(MAX_RETRY_DELAY_MILLIS, 2 * retryDelayMillis);
      hedgeMillis = nowMillis;
      fetchFromSource(nowMillis);
    }
    if (nowMillis >= hedgeMillis) {
      hedgeMillis = Long.MAX_VALUE;
      link.sendMessage(
          view.listVoters().stream().filter(address -> !address.equals(sourceAddress)).toList(),
          new Message.Fetch(cursorId, topic, nextOffset, hedgeFetchBytes));
    }
  }

  /** Continues at another voter if the source has lost the fetch. */
  void handleDisconnect(String address) {
    List<String> others =
        view.listVoters().stream().filter(voter -> !voter.equals(address)).toList();
    if (address.equals(sourceAddress) && !others.isEmpty()) {
      sourceAddress = others.get(Math.floorMod(cursorId, others.size()));
      // While no voter accepts connections, the timers pace the attempts.
      if (isFetching && hasSourceAnswered) {
        fetchFromSource(clock.getMonotonicMillis());
      }
      hasSourceAnswered = false;
    }
  }

  void handleRecords(String address, Message.Records reply) {
    if (isClosed) {
      return;
    }
    knownEndOffset = Math.max(knownEndOffset, reply.endOffset());
    if (reply.records().isEmpty()) {
      if (reply.fetchOffset() == nextOffset && !offerAddresses.contains(address)) {
        switchMillis =
            offerAddresses.isEmpty() ? clock.getMonotonicMillis() + offerDelayMillis : switchMillis;
        offerAddresses.add(address);
      }
    } else if (reply.firstOffset() + reply.records().size() > nextOffset) {
      if (reply.records().getFirst().measureInlineBytes() > hedgeFetchBytes) {
        // A large record from a former source shows that the switch was premature.
        long delayMillis =
            address.equals(sourceAddress) ? offerDelayMillis * 7 / 8 : 2 * offerDelayMillis;
        offerDelayMillis = Math.clamp(delayMillis, MIN_OFFER_DELAY_MILLIS, MAX_OFFER_DELAY_MILLIS);
      }
      addRecords(reply);
      if (!address.equals(sourceAddress) && sourceAddress.equals(view.findLocalVoter())) {
        // The local voter may have lost only one race.
        localProbeMillis = Long.MIN_VALUE;
      }
      sourceAddress = address;
      hasSourceAnswered = true;
      configureHedge(reply.readerCount());
      offerAddresses.clear();
      isFetching = false;
      startFetch();
    }
  }

  private void configureHedge(int readerCount) {
    boolean isParallel = readerCount <= MAX_PARALLEL_READER_COUNT && nextOffset >= knownEndOffset;
    hedgeDelayMillis = isParallel ? 0 : HEDGE_DELAY_MILLIS + readerCount / READERS_PER_HEDGE_MILLI;
    hedgeFetchBytes = isParallel ? PARALLEL_FETCH_BYTES : HEDGE_FETCH_BYTES;
  }

  /** No fetch is beyond {@code nextOffset}, so a later first offset means that a trim passed it. */
  private void addRecords(Message.Records reply) {
    long offset = reply.firstOffset();
    for (StoredRecord record : reply.records()) {
      if (offset >= nextOffset) {
        records.add(new LogRecord(offset, record.timestampMillis(), record.value()));
        bufferedBytes += record.value().length;
      }
      offset++;
    }
    nextOffset = offset;
  }
}
