package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.http.ProblemException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a {@link SourceResetRequest} to offsets. In the topic that the job has read, no offset
 * moves back, so no message counts twice.
 */
final class SourceResetPlanner {
  private static final int MAX_DESCRIBED_PARTITION_COUNT = 8;

  private final SourceResetRequest request;
  private final SourceProgress progress;
  private final SourceTopic topic;
  private final SourceTopic.Description current;
  private final boolean isSameTopic;

  private SourceResetPlanner(
      SourceResetRequest request, SourceProgress progress, SourceTopic topic) {
    this.request = request;
    this.progress = progress;
    this.topic = topic;
    current =
        topic
            .fetchDescription()
            .orElseThrow(
                () ->
                    createConflict(
                        "topic=%s does not exist; create it first"
                            .formatted(progress.getEndpoint().topic())));
    isSameTopic = progress.binding().topic().matchesTopic(current.identity());
  }

  /** Throws a {@link ProblemException} with status 409 if {@code request} contradicts the topic. */
  static SourceReset planReset(
      SourceResetRequest request, SourceProgress progress, SourceTopic topic) {
    return new SourceResetPlanner(request, progress, topic).createReset();
  }

  static ProblemException createConflict(String message) {
    return new ProblemException(HttpResponseStatus.CONFLICT, message);
  }

  private SourceReset createReset() {
    checkTopicId();
    int count = current.partitionCount();
    KafkaEndpoint source = progress.getEndpoint();
    Map<Integer, Integer> epochs = topic.fetchLookupEpochs(count);
    List<Long> offsets =
        request.offsets().isEmpty()
            ? topic.fetchStartOffsets(count, selectPosition(), source.compacted())
            : resolveExplicitOffsets();
    return new SourceReset(
        ThreadLocalRandom.current().nextLong(),
        progress.binding().resetCount(),
        TopicRanges.fromOffsets(
                current.identity(),
                offsets,
                topic.fetchStopOffsets(count, source.end(), source.compacted()))
            .withLookupEpochs(epochs),
        describeGap(offsets));
  }

  /** A start time also applies to a topic that the job has not read. */
  private @Nullable KafkaStart selectPosition() {
    KafkaStart position = request.position();
    KafkaStart start = progress.getEndpoint().start();
    if (isSameTopic || start == null || start.timeMillis() == null) {
      return position;
    }
    return position == null
            || (position.timeMillis() != null && position.timeMillis() < start.timeMillis())
        ? start
        : position;
  }

  private void checkTopicId() {
    String expectedId = request.topicId();
    if (expectedId == null && !isSameTopic) {
      throw createConflict(
          "the job has not read the topic with %s; confirm it with topic_id (--topic-id)"
              .formatted(current.identity().formatIds()));
    }
    if (expectedId != null && !expectedId.equals(current.identity().topicId())) {
      throw createConflict(
          "the topic has %s, but the request expects topic_id=%s"
              .formatted(current.identity().formatIds(), expectedId));
    }
  }

  private List<Long> resolveExplicitOffsets() {
    int count = current.partitionCount();
    int maxIndex = Collections.max(request.offsets().keySet());
    if (maxIndex >= count) {
      throw createConflict(
          "partition=%d does not exist; the topic has %d partitions".formatted(maxIndex, count));
    }
    if (!isSameTopic && request.offsets().size() < count) {
      throw createConflict(
          "the job has no offsets in this topic, so list all %d partitions".formatted(count));
    }
    for (int index = 0; isSameTopic && index < progress.partitions().size(); index++) {
      if (progress.partitions().get(index).committedOffset().needsReset()
          && !request.offsets().containsKey(index)) {
        throw createConflict(
            "Kafka has also truncated partition=%d, at offset=%d; list it too, or accept all losses with --to=earliest"
                .formatted(index, getCommittedOffset(index)));
      }
    }
    List<Long> earliestOffsets = topic.fetchEarliestOffsets(count);
    List<Long> endOffsets = topic.fetchEndOffsets(count);
    request
        .offsets()
        .forEach(
            (index, offset) -> {
              long minOffset = Math.max(earliestOffsets.get(index), getCommittedOffset(index));
              if (offset < minOffset || offset > endOffsets.get(index)) {
                throw createConflict(
                    "offset=%d of partition=%d is outside its retained, unread offsets %d to %d"
                        .formatted(offset, index, minOffset, endOffsets.get(index)));
              }
            });
    return IntStream.range(0, count)
        .mapToObj(index -> request.offsets().getOrDefault(index, getCommittedOffset(index)))
        .toList();
  }

  private long getCommittedOffset(int index) {
    return isSameTopic && index < progress.partitions().size()
        ? progress.partitions().get(index).committedOffset().offset()
        : 0;
  }

  private @Nullable String describeGap(List<Long> offsets) {
    TopicIdentity bound = progress.binding().topic();
    if (!isSameTopic) {
      return bound.isMissing()
          ? null
          : "a reset replaced %s by %s"
              .formatted(bound.formatIds(), current.identity().formatIds());
    }
    List<String> ranges =
        IntStream.range(0, offsets.size())
            .filter(index -> offsets.get(index) > getCommittedOffset(index))
            .mapToObj(
                index ->
                    "partition=%d from offset=%d to offset=%d"
                        .formatted(index, getCommittedOffset(index), offsets.get(index)))
            .toList();
    int describedCount = Math.min(ranges.size(), MAX_DESCRIBED_PARTITION_COUNT);
    return ranges.isEmpty()
        ? null
        : "a reset moved %s%s"
            .formatted(
                String.join(", ", ranges.subList(0, describedCount)),
                describedCount == ranges.size()
                    ? ""
                    : ", and %d more partitions".formatted(ranges.size() - describedCount));
  }
}
