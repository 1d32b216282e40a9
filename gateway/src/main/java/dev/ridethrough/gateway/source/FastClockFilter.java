package dev.ridethrough.gateway.source;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.SplittableRandom;

/**
 * Limits the event time of one partition of a Kafka source, so that messages from fast clocks close
 * no window over the messages that follow them. See {@code journal/fast-clocks-in-a-source.md}.
 */
final class FastClockFilter {
  private static final long MIN_DISORDER_MILLIS = 1_000;
  private static final long REAL_TIME_LAG_MILLIS = 5_000;
  private static final int MAX_UNREAD_END_COUNT = 1_024;
  private static final int SAMPLE_SIZE = Integer.SIZE;

  /** Fast clocks are expected until the event time is this far past the last fast message. */
  private static final long FAST_CLOCK_EXPIRY_MILLIS = 900_000;

  private static final long INITIAL_READ_INTERVAL_MILLIS = 2_000;

  /** One read, which may be one producer's batch, cannot make up the majority of the sample. */
  private static final int MAX_SAMPLES_PER_READ = SAMPLE_SIZE / 4;

  /** Every message that was written before {@code clockMillis} precedes {@code offset}. */
  private record EndOffset(long offset, long clockMillis) {}

  private final long disorderMillis;
  private final Deque<EndOffset> unreadEnds = new ArrayDeque<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private final long[] sampleTimesMillis = new long[SAMPLE_SIZE];

  /** The clock intervals between the last reads that had messages. */
  private final long[] readIntervalsMillis = new long[SAMPLE_SIZE];

  private long readCount;
  private long readClockMillis;

  /** Bit {@code i} is set if the {@code i}th latest sample was behind an earlier message. */
  private int behindBits;

  /** The number of further current samples that show the end of a backlog. 0 without a backlog. */
  private int backlogSampleCount;

  private long sampleCount;

  // The time of the last sample that was behind and not fast, and the lower time of the last two.
  private long lastBehindMillis;
  private long agreedMillis;

  /** The time of the last sample that agreed with the clock, outside a backlog. */
  private long currentMillis;

  /** The last result of {@link #limitTime}. */
  private long limitedMillis;

  /** Every message that was written before this clock time has been read. */
  private long completeMillis;

  /** The latest event time that was ahead of the clock when it was reached, or 0. */
  private long fastMillis;

  FastClockFilter(long delayMillis, long reachedMillis) {
    limitedMillis = reachedMillis;
    readClockMillis = reachedMillis;
    Arrays.fill(readIntervalsMillis, INITIAL_READ_INTERVAL_MILLIS);
    disorderMillis = Math.max(delayMillis, MIN_DISORDER_MILLIS);
  }

  /**
   * Notes that messages had reached {@code eventTimeMillis} at the true time {@code clockMillis}.
   */
  void compareClocks(long eventTimeMillis, long clockMillis) {
    if (eventTimeMillis > clockMillis + disorderMillis) {
      fastMillis = Math.max(fastMillis, eventTimeMillis);
    }
  }

  /** Returns whether the interval since the last read with messages is unusually long. */
  boolean followsPause(long clockMillis) {
    return readClockMillis != 0
        && clockMillis - readClockMillis
            > disorderMillis + 2 * Arrays.stream(readIntervalsMillis).max().orElseThrow();
  }

  long getFastMillis() {
    return fastMillis;
  }

  /**
   * The rows of {@code read} advanced the unfiltered time from {@code previousMillis} to {@code
   * reachedMillis}.
   */
  void addRead(
      RowBatch rows,
      SourceRead read,
      SourceWatermark.Observation observation,
      long previousMillis,
      long reachedMillis) {
    while (unreadEnds.size() == MAX_UNREAD_END_COUNT
        || (!unreadEnds.isEmpty() && unreadEnds.getLast().offset >= read.endOffset())) {
      unreadEnds.removeLast();
    }
    unreadEnds.addLast(new EndOffset(read.endOffset(), observation.clockMillis()));
    while (!unreadEnds.isEmpty() && unreadEnds.getFirst().offset <= read.nextOffset()) {
      completeMillis = unreadEnds.removeFirst().clockMillis;
    }
    compareClocks(reachedMillis, observation.clockMillis());
    if (fastMillis > 0 && sampleCount == 0 && limitedMillis > 0) {
      Arrays.fill(sampleTimesMillis, limitedMillis);
      sampleCount = SAMPLE_SIZE;
    }
    if (read.toRow() > read.fromRow()) {
      detectPause(observation.clockMillis());
    }
    if (fastMillis > 0 || read.countUnreadOffsets() > 0) {
      sampleRows(
          rows,
          read,
          observation,
          Math.max(previousMillis, fastMillis),
          Math.max(reachedMillis, fastMillis));
    } else {
      sampleCount = 0;
      behindBits = 0;
      backlogSampleCount = 0;
    }
  }

  /** Returns the part of the unfiltered {@code reachedMillis} that fast clocks cannot explain. */
  long limitTime(long reachedMillis, SourceWatermark.Observation observation) {
    int count = (int) Math.min(sampleCount, SAMPLE_SIZE);
    long timeMillis = reachedMillis;
    boolean hasFastClocks = fastMillis > 0 && reachedMillis - fastMillis < FAST_CLOCK_EXPIRY_MILLIS;
    if (2 * Integer.bitCount(behindBits) > count
        || (hasFastClocks && count > 0 && backlogSampleCount > 0)) {
      long[] sortedMillis = Arrays.copyOf(sampleTimesMillis, count);
      Arrays.sort(sortedMillis);
      timeMillis = sortedMillis[count / 2];
      // The median trails by half of the sample, which at a low rate is many seconds.
      // In a backlog, a sample that agrees with the clock may come from a fast clock.
      if (backlogSampleCount == 0
          && agreedMillis >= observation.clockMillis() - REAL_TIME_LAG_MILLIS) {
        timeMillis = Math.max(timeMillis, agreedMillis);
      }
    }
    // A full log may have no room for another minute of the backlog, so the sample must suffice.
    limitedMillis =
        Math.clamp(
            observation.isLogNearLimit() && count > 0 ? observation.clockMillis() : completeMillis,
            timeMillis - EventTimeSummary.CLOCK_TOLERANCE_MILLIS,
            timeMillis);
    return limitedMillis;
  }

  /**
   * After a pause, a clock that is fast by its length agrees with the true time. So the next
   * messages count as a backlog until they are half of the sample.
   */
  private void detectPause(long clockMillis) {
    if (followsPause(clockMillis)) {
      backlogSampleCount = SAMPLE_SIZE / 2;
    }
    readIntervalsMillis[(int) (readCount++ % SAMPLE_SIZE)] =
        readClockMillis == 0 ? 0 : clockMillis - readClockMillis;
    readClockMillis = clockMillis;
  }

  /**
   * Takes one row at random from each of equal parts, since the order of senders may be periodic.
   */
  private void sampleRows(
      RowBatch rows,
      SourceRead read,
      SourceWatermark.Observation observation,
      long previousMillis,
      long reachedMillis) {
    int stride = Math.ceilDiv(read.toRow() - read.fromRow(), MAX_SAMPLES_PER_READ);
    long maxMillis = previousMillis;
    int row = read.fromRow();
    for (int startRow = read.fromRow(); startRow < read.toRow(); startRow += stride) {
      int sampledRow = random.nextInt(startRow, Math.min(startRow + stride, read.toRow()));
      for (; row < sampledRow; row++) {
        maxMillis =
            rows.isRejected(row) ? maxMillis : Math.max(maxMillis, rows.getEventTimeMillis(row));
      }
      if (!rows.isRejected(row) && rows.getEventTimeMillis(row) >= observation.closingMillis()) {
        long timeMillis = rows.getEventTimeMillis(row);
        boolean isBehind = timeMillis < Math.min(maxMillis, reachedMillis) - disorderMillis;
        long lagMillis = observation.clockMillis() - timeMillis;
        // A backlog continues the current messages, whereas a slow clock is behind them.
        if (lagMillis <= disorderMillis) {
          backlogSampleCount = Math.max(0, backlogSampleCount - 1);
        } else if (timeMillis >= currentMillis) {
          backlogSampleCount =
              backlogSampleCount == 0
                  ? SAMPLE_SIZE / 2
                  : Math.min(SAMPLE_SIZE / 2, backlogSampleCount + 2);
        }
        if (backlogSampleCount == 0 && Math.abs(lagMillis) <= disorderMillis) {
          currentMillis = timeMillis;
        }
        if (isBehind && lagMillis >= -disorderMillis) {
          agreedMillis = Math.min(lastBehindMillis, timeMillis);
          lastBehindMillis = timeMillis;
        }
        behindBits = behindBits << 1 | (isBehind ? 1 : 0);
        sampleTimesMillis[(int) (sampleCount++ % SAMPLE_SIZE)] = timeMillis;
      }
    }
  }
}
