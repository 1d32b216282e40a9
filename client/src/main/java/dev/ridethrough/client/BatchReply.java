package dev.ridethrough.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The response to a batch. Every record that is not listed as rejected is acknowledged.
 *
 * @param followsUnknownAttempt whether another attempt at the batch has an unknown outcome, so that
 *     a rejected record may be counted nevertheless
 */
public record BatchReply(
    long acceptedCount, List<Rejection> rejections, boolean followsUnknownAttempt) {
  /**
   * A record that is not acknowledged.
   *
   * @param index the record's position in its batch, from 0
   * @param reason {@code late}, {@code future} or {@code invalid}
   */
  public record Rejection(int index, String reason, String message) {}

  /** The records from {@code index} on; one if {@code count} is null. */
  record RejectedRange(
      int index,
      @Nullable Integer count,
      String reason,
      String message,
      @Nullable Boolean unconfirmed) {
    int getRecordCount() {
      return Objects.requireNonNullElse(count, 1);
    }
  }

  private record Body(@Nullable Long accepted, @Nullable List<RejectedRange> rejected) {}

  /** Throws {@link ClientException} if the batch was refused as a whole. */
  static BatchReply fromResponse(Response response) {
    if (response.statusCode() != 422) {
      response.requireSuccess();
    }
    // A tree of a long list of rejections would take longer to build than its batch took to send.
    Body body = Json.parseResponse(response.body(), Body.class);
    if (body.accepted() == null) {
      throw new ClientException(
          "the response has no field 'accepted'; check that the URL names a gateway", null, null);
    }
    List<RejectedRange> ranges = Objects.requireNonNullElse(body.rejected(), List.of());
    return new BatchReply(
        body.accepted(),
        new RejectionList(ranges),
        response.followsUnknownAttempt()
            || ranges.stream().anyMatch(range -> Objects.equals(range.unconfirmed, true)));
  }
}
