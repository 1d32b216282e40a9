package dev.ridethrough.gateway.serving;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a subscriber has received. It refers to offsets of the results topic, so it is valid on
 * every gateway, and it is all that a gateway holds for a subscriber.
 *
 * <p>While {@code replaying}, the subscriber is receiving the versions up to {@code version} in
 * window order, and has those up to {@code windowEndMillis}. Afterwards it receives changes in the
 * order of (version, window end), and has those up to this position.
 *
 * @param maxPublishedAtMillis no version up to {@code version} was published later, unless a
 *     restore of the log has given its offsets to other records
 */
public record StreamPosition(
    UUID jobId, boolean replaying, long version, long windowEndMillis, long maxPublishedAtMillis) {
  private static final Pattern EVENT_ID =
      Pattern.compile(
          "(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})\\.([cr])(\\d{1,18})\\.(\\d{1,18})"
              + "(?:\\.t(\\d{1,18}))?");

  /** Later than every window end. */
  private static final long AFTER_ALL_WINDOWS = 999_999_999_999_999_999L;

  /** Creates a position whose time of publication is unknown. */
  public StreamPosition(UUID jobId, boolean replaying, long version, long windowEndMillis) {
    this(jobId, replaying, version, windowEndMillis, AFTER_ALL_WINDOWS);
  }

  /** Returns the position before every version of a job. */
  public static StreamPosition ofFirstVersion(UUID jobId) {
    return new StreamPosition(jobId, false, 0, 0, 0);
  }

  /** Returns the position after every version up to {@code version}. */
  static StreamPosition ofLaterVersions(UUID jobId, long version, long maxPublishedAtMillis) {
    return new StreamPosition(jobId, false, version, AFTER_ALL_WINDOWS, maxPublishedAtMillis);
  }

  /** Parses the output of {@link #formatEventId}. */
  public static StreamPosition parseEventId(String eventId) {
    Matcher matcher = EVENT_ID.matcher(eventId);
    if (!matcher.matches()) {
      throw new ServingException(
          ErrorCode.INVALID_ARGUMENT,
          "Last-Event-ID=%s is not the id of an event of a result stream".formatted(eventId));
    }
    return new StreamPosition(
        UUID.fromString(matcher.group(1)),
        matcher.group(2).equals("r"),
        Long.parseLong(matcher.group(3)),
        Long.parseLong(matcher.group(4)),
        matcher.group(5) == null ? AFTER_ALL_WINDOWS : Long.parseLong(matcher.group(5)));
  }

  boolean hasPublicationTime() {
    return maxPublishedAtMillis != AFTER_ALL_WINDOWS;
  }

  public String formatEventId() {
    return jobId
        + (replaying ? ".r" : ".c")
        + version
        + "."
        + windowEndMillis
        + ".t"
        + maxPublishedAtMillis;
  }

  /** Returns the position after {@code received}, the next version that a stream delivered. */
  public StreamPosition advanceTo(ResultVersion received) {
    return replaying && received.version() <= version
        ? new StreamPosition(jobId, true, version, received.windowEndMillis(), maxPublishedAtMillis)
        : new StreamPosition(
            jobId,
            false,
            received.version(),
            received.windowEndMillis(),
            received.publishedAtMillis());
  }
}
