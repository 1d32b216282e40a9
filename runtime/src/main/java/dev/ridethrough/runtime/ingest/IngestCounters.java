package dev.ridethrough.runtime.ingest;

import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.IngestReply;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.atomic.LongAdder;

/** What this gateway has ingested since it started, over all jobs. Thread-safe. */
public final class IngestCounters {
  private final LongAdder acceptedRecordCount = new LongAdder();
  private final LongAdder rejectedRecordCount = new LongAdder();
  private final LongAdder refusedRequestCount = new LongAdder();
  private final LongAdder unknownRequestCount = new LongAdder();

  public long getAcceptedRecordCount() {
    return acceptedRecordCount.sum();
  }

  public long getRejectedRecordCount() {
    return rejectedRecordCount.sum();
  }

  /** Returns the number of requests that received 429. */
  public long getRefusedRequestCount() {
    return refusedRequestCount.sum();
  }

  /** Returns the number of requests that received 503. */
  public long getUnknownRequestCount() {
    return unknownRequestCount.sum();
  }

  void countReply(Admission admission, IngestReply reply) {
    if (!admission.isRepeat() && !admission.plan().isHidden()) {
      acceptedRecordCount.add(reply.acceptedCount());
      rejectedRecordCount.add(reply.rejections().size());
    }
  }

  void countProblem(HttpResponseStatus status) {
    if (status.equals(HttpResponseStatus.TOO_MANY_REQUESTS)) {
      refusedRequestCount.increment();
    } else if (status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE)) {
      unknownRequestCount.increment();
    }
  }
}
