package dev.ridethrough.core.control;

import static dev.ridethrough.core.control.ControlTopic.listAssignments;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowWorkerPlacementTest {
  private static final int USUAL_STALL_PPM = 8_000;
  private static final int SLOW_STALL_PPM = 60_000;

  private final ControlTopic topic = new ControlTopic();
  private List<NodeIdentity> workers;
  private JobState job;

  @BeforeEach
  void startFleet() {
    workers = topic.joinWorkers(600, 30);
    job = topic.submitJob("job", 600, 120);
    reportStalls(_ -> true, USUAL_STALL_PPM);
  }

  @Test
  void keepsMergersApartFromEachOtherAndFromStandbys() {
    assertThat(listMergers())
        .allMatch(merger -> !merger.primary().rack().equals(merger.standby().rack()));
    assertThat(listMergerWorkers())
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(listStandbys());
  }

  @Test
  void movesMergersAndStandbysOffSlowRack() {
    Assignment root = listMergers().getLast();
    Predicate<NodeIdentity> isInSlowRack = worker -> worker.rack().equals(root.primary().rack());
    List<NodeIdentity> primaries = listAssignments(job).stream().map(Assignment::primary).toList();

    reportStalls(isInSlowRack, SLOW_STALL_PPM);

    assertThat(workers).filteredOn(topic.state::isSlow).hasSize(20).allMatch(isInSlowRack);
    assertThat(listMergers().getLast().primary()).isEqualTo(root.standby());
    assertThat(listMergerWorkers()).noneMatch(isInSlowRack);
    assertThat(listStandbys()).noneMatch(isInSlowRack);
    assertThat(listAssignments(job)).map(Assignment::primary).isEqualTo(primaries);
    keepsMergersApartFromEachOtherAndFromStandbys();
  }

  @Test
  void movesNothingWhenSlowRackRecovers() {
    Predicate<NodeIdentity> isInSlowRack = worker -> worker.rack().equals("rack-0");
    reportStalls(isInSlowRack, SLOW_STALL_PPM);
    List<Assignment> mergers = listMergers();
    List<Assignment> partitions = listAssignments(job);

    reportStalls(isInSlowRack, 0);
    reportStalls(isInSlowRack, SLOW_STALL_PPM);

    assertThat(listMergers()).isEqualTo(mergers);
    assertThat(listAssignments(job)).isEqualTo(partitions);
  }

  @Test
  void movesNothingWhenAllWorkersStall() {
    List<Assignment> mergers = listMergers();
    List<Assignment> partitions = listAssignments(job);

    reportStalls(_ -> true, SLOW_STALL_PPM);

    assertThat(listMergers()).isEqualTo(mergers);
    assertThat(listAssignments(job)).isEqualTo(partitions);
  }

  @Test
  void promotesStandbyOfFailedMerger() {
    Assignment root = listMergers().getLast();

    topic.failWorker(root.primary(), root.standby());

    Assignment promoted = listMergers().getLast();
    assertThat(promoted.primary()).isEqualTo(root.standby());
    assertThat(promoted.epoch()).isGreaterThan(root.epoch());
    assertThat(promoted.standby().rack()).isNotIn(root.primary().rack(), root.standby().rack());
  }

  private void reportStalls(Predicate<NodeIdentity> filter, int stallPpm) {
    workers.stream()
        .filter(filter)
        .forEach(worker -> topic.appendRecord(new ControlRecord.NodeStalled(worker, stallPpm)));
    topic.runUntilBalanced();
  }

  private List<Assignment> listMergers() {
    return job.getMergeTree().listMergers().stream().map(job::getMergerAssignment).toList();
  }

  private List<NodeIdentity> listMergerWorkers() {
    return listMergers().stream()
        .flatMap(merger -> Stream.of(merger.primary(), merger.standby()))
        .toList();
  }

  private List<NodeIdentity> listStandbys() {
    return listAssignments(job).stream().map(Assignment::standby).toList();
  }
}
