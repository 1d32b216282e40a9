package dev.ridethrough.migration;

import dev.ridethrough.migration.SourceLog.Range;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What an import copies. It is the first record of the import's topic.
 *
 * @param orderedRanges go through Raft: all but input, and input that has records of version 1
 * @param inputRanges go to the block stores
 * @param gatewayAddresses the HTTP endpoints of the gateways that the control topic lists
 */
record ImportPlan(
    List<Range> orderedRanges, List<Range> inputRanges, List<String> gatewayAddresses) {
  /**
   * Throws {@link ConfigurationException}, ending with {@code remedy}, if a partition has changed.
   */
  void requireUnchanged(SourceLog source, String remedy) {
    Map<String, List<Range>> rangesByTopic = new HashMap<>();
    for (Range planned : Stream.concat(orderedRanges.stream(), inputRanges.stream()).toList()) {
      if (rangesByTopic.computeIfAbsent(planned.partition().topic(), source::listRanges).stream()
          .noneMatch(range -> range.withStartOffset(planned.startOffset()).equals(planned))) {
        throw new ConfigurationException(
            "in Kafka, %s no longer has topic_id=%s and end_offset=%d; %s"
                .formatted(planned.formatName(), planned.topicId(), planned.endOffset(), remedy));
      }
    }
  }
}
