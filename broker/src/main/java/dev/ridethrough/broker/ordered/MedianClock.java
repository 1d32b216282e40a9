package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The median of the voters' wall clocks, so that a minority of wrong clocks changes no append time.
 * The last agreed time stands in for unknown clocks. If no majority of the voters agrees, it is a
 * clock that has not jumped, or one that clients of other racks confirm. Otherwise there is no
 * time. See {@code journal/wall-clock-steps.md}.
 */
final class MedianClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(MedianClock.class);

  /** An append time that is this far behind makes no current record a future one. */
  private static final long MAX_DIFFERENCE_MILLIS = 20_000;

  private final Clock clock;
  private final ClockWitness witness;
  private final String rack;

  /** The difference between each peer's time and this machine's monotonic clock. */
  private final Map<String, Long> offsetsMillis = new HashMap<>();

  /** That difference for the last time on which enough clocks agreed. */
  private @Nullable Long confirmedOffsetMillis;

  private final Map<String, ClockReading> readingsByAddress = new HashMap<>();
  private final ClientClocks clientClocks = new ClientClocks();
  private boolean isUnconfirmed;

  MedianClock(Clock clock, ClockWitness witness, String rack) {
    this.rack = rack;
    this.clock = clock;
    this.witness = witness;
  }

  void recordPeerTime(String address, BrokerReport report, List<String> voters) {
    long monotonicMillis = clock.getMonotonicMillis();
    offsetsMillis.put(address, report.epochMillis() - monotonicMillis);
    readingsByAddress.put(
        address,
        new ClockReading(
            report.rack(), report.bootMillis(), report.epochMillis() - monotonicMillis));
    if (confirmedOffsetMillis == null && voters.contains(address)) {
      report
          .process()
          .agreedEpochMillis()
          .ifPresent(agreedMillis -> confirmedOffsetMillis = agreedMillis - monotonicMillis);
    }
    if (confirmedOffsetMillis == null && findEpochMillis(voters).isEmpty()) {
      report.process().restoredEpochMillis().ifPresent(this::confirmRestoredTime);
    }
    if (confirmedOffsetMillis == null && isUnconfirmed) {
      confirmByClients(countFaults(voters.size()));
    } else {
      clientClocks.removeSamples();
    }
    // A follower needs the confirmed offset too, once it leads.
    boolean wasUnconfirmed = isUnconfirmed;
    isUnconfirmed =
        findEpochMillis(voters).isEmpty() && offsetsMillis.size() >= countFaults(voters.size());
    if (isUnconfirmed && !wasUnconfirmed) {
      LOGGER.warn(
          "This machine's clock and that of {} differ by over {} ms; records are appended only once"
              + " they agree, or a voter, gateway or worker of another rack confirms one",
          offsetsMillis.keySet(),
          MAX_DIFFERENCE_MILLIS);
    }
  }

  void recordClientTime(String address, Message.StatusRequest request) {
    if (isUnconfirmed && request.rack().isPresent()) {
      long monotonicMillis = clock.getMonotonicMillis();
      clientClocks.recordReading(
          address,
          new ClockReading(
              request.rack().get(), request.bootMillis(), request.epochMillis() - monotonicMillis),
          monotonicMillis);
    }
  }

  /**
   * Takes the voter's clock on which more independent clocks agree than may be wrong, if there is
   * only one such time. A client in the voter's own rack or on its machine adds nothing.
   */
  private void confirmByClients(int faultCount) {
    long bootMillis = clock.getEpochMillis() - clock.getMonotonicMillis();
    List<ClockReading> voterClocks = new ArrayList<>();
    voterClocks.add(new ClockReading(rack, bootMillis, bootMillis));
    readingsByAddress.keySet().retainAll(offsetsMillis.keySet());
    voterClocks.addAll(readingsByAddress.values());
    LongSummaryStatistics confirmed = findSupportedOffsets(voterClocks, faultCount, true);
    // A client that has only just reported suffices to contradict, but not to confirm.
    LongSummaryStatistics possible = findSupportedOffsets(voterClocks, faultCount, false);
    if (confirmed.getCount() > 0
        && possible.getMax() - possible.getMin() <= MAX_DIFFERENCE_MILLIS) {
      confirmedOffsetMillis = confirmed.getMin();
    }
  }

  private LongSummaryStatistics findSupportedOffsets(
      List<ClockReading> voterClocks, int faultCount, boolean requiresStability) {
    List<ClockReading> readings = new ArrayList<>(voterClocks);
    readings.addAll(clientClocks.listReadings(clock.getMonotonicMillis(), requiresStability));
    return voterClocks.stream()
        .mapToLong(ClockReading::offsetMillis)
        .filter(offsetMillis -> countAgreeingClocks(readings, offsetMillis) > faultCount)
        .summaryStatistics();
  }

  private static long countAgreeingClocks(List<ClockReading> readings, long offsetMillis) {
    return ClockReading.countIndependentClocks(
        readings.stream()
            .filter(each -> Math.abs(each.offsetMillis() - offsetMillis) <= MAX_DIFFERENCE_MILLIS)
            .toList());
  }

  /** One machine's record is not enough, since its monotonic clock may have been suspended. */
  private void confirmRestoredTime(long peerEpochMillis) {
    long peerOffsetMillis = peerEpochMillis - clock.getMonotonicMillis();
    witness
        .findRestoredOffsetMillis()
        .filter(offsetMillis -> Math.abs(offsetMillis - peerOffsetMillis) <= MAX_DIFFERENCE_MILLIS)
        .ifPresent(offsetMillis -> confirmedOffsetMillis = offsetMillis);
  }

  /** Returns the agreed time of an earlier process, advanced by the monotonic clock. */
  Optional<Long> findRestoredEpochMillis() {
    return witness
        .findRestoredOffsetMillis()
        .map(offsetMillis -> clock.getMonotonicMillis() + offsetMillis);
  }

  /** Returns whether the voters' clocks disagree, and nothing tells which are right. */
  boolean isUnconfirmed() {
    return isUnconfirmed;
  }

  Optional<Long> findAgreedEpochMillis() {
    return Optional.ofNullable(confirmedOffsetMillis)
        .map(offsetMillis -> clock.getMonotonicMillis() + offsetMillis);
  }

  OptionalLong findEpochMillis(List<String> voters) {
    offsetsMillis.keySet().retainAll(voters);
    if (offsetsMillis.isEmpty()) {
      return voters.size() == 1 ? OptionalLong.of(clock.getEpochMillis()) : OptionalLong.empty();
    }
    long monotonicMillis = clock.getMonotonicMillis();
    List<Long> offsets = new ArrayList<>(offsetsMillis.values());
    offsets.add(clock.getEpochMillis() - monotonicMillis);
    Collections.sort(offsets);
    if (isMedianReliable(offsets, voters.size())) {
      while (confirmedOffsetMillis != null
          && offsets.size() < Math.max(3, 2 * countFaults(voters.size()) + 1)) {
        offsets.add(confirmedOffsetMillis);
      }
      Collections.sort(offsets);
      confirmedOffsetMillis = offsets.get((offsets.size() - 1) / 2);
      witness.writeOffset(confirmedOffsetMillis);
      return OptionalLong.of(monotonicMillis + confirmedOffsetMillis);
    }
    if (confirmedOffsetMillis instanceof Long confirmedMillis) {
      offsets.sort(
          Comparator.comparingLong(offsetMillis -> Math.abs(offsetMillis - confirmedMillis)));
    }
    for (long offsetMillis : offsets) {
      if (confirmedOffsetMillis != null
          && Math.abs(offsetMillis - confirmedOffsetMillis) <= MAX_DIFFERENCE_MILLIS) {
        // After a reboot, the agreed time is a peer's, and has no record yet.
        witness.writeOffset(confirmedOffsetMillis);
        return OptionalLong.of(monotonicMillis + offsetMillis);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the number of wrong clocks that {@code voterCount} voters tolerate, but at least 1. */
  private static int countFaults(int voterCount) {
    return Math.max(1, (voterCount - 1) / 2);
  }

  /**
   * Returns whether the right clocks must outnumber the wrong ones, or one of them agrees with the
   * median.
   */
  private static boolean isMedianReliable(List<Long> sortedOffsetsMillis, int voterCount) {
    int faultCount = countFaults(voterCount);
    return sortedOffsetsMillis.size() > 2 * faultCount
        || IntStream.range(faultCount, sortedOffsetsMillis.size())
            .anyMatch(
                index ->
                    sortedOffsetsMillis.get(index) - sortedOffsetsMillis.get(index - faultCount)
                        <= MAX_DIFFERENCE_MILLIS);
  }
}
