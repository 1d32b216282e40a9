package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import org.apache.kafka.storage.internals.log.LogSegment;

/**
 * Makes Kafka load a segment's largest timestamp before it truncates the time index. If that index
 * became empty first, a search by timestamp could skip the retained batches. See {@code
 * journal/forgotten-timestamp.md}.
 */
public final class SegmentTruncationPatch {
  private SegmentTruncationPatch() {}

  static ClassTransform createTransform(ClassModel original) throws NoSuchMethodException {
    return MethodPatch.findMethod(original, "truncateTo")
        .insertCall(SegmentTruncationPatch.class, "loadMaxTimestamp");
  }

  /** Kafka recomputes the timestamp after a truncation only if it knows one. */
  public static void loadMaxTimestamp(LogSegment segment) throws IOException {
    var _ = segment.maxTimestampSoFar();
  }
}
