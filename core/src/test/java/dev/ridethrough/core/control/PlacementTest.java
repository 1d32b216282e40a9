package dev.ridethrough.core.control;

import static dev.ridethrough.core.control.ControlTopic.listAssignments;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private final ControlTopic topic = new ControlTopic();

  @ParameterizedTest
  @CsvSource({
    "3,3,64,6",
    "4,2,64,6",
    "12,3,64,8",
    "24,4,256,12",
    "600,30,1200,32",
    "1000,50,2000,32"
  })
  void spreadsLostRackEvenlyAndReturnsItsShare(
      int workerCount, int rackCount, int partitionCount, int logPartitionCount) {
    List<NodeIdentity> workers = topic.joinWorkers(workerCount, rackCount);
    JobState job = topic.submitJob("job", partitionCount, logPartitionCount);
    topic.runUntilBalanced();
    assertBalanced(job, workerCount);
    double initialFetchCount = computeMeanFetchCount(job);
    assertThat(initialFetchCount).isLessThanOrEqualTo((double) logPartitionCount / workerCount + 1);

    for (int round = 0; round < 4; round++) {
      int rack = round % rackCount;
      List<Assignment> before = listAssignments(job);
      String rackName = "rack-" + rack;
      NodeIdentity reporter = findMember("rack-" + (rack + 1) % rackCount);
      listMembers().stream()
          .filter(worker -> worker.rack().equals(rackName))
          .forEach(worker -> topic.failWorker(worker, reporter));
      assertTakenOverByStandbys(before, job, rackName);
      int share = Math.ceilDiv(partitionCount, listMembers().size());
      assertThat(countPrimaries(job).getMax()).isLessThanOrEqualTo(share + 1 + share / 8);
      topic.runUntilBalanced();

      for (int index = rack; index < workers.size(); index += rackCount) {
        topic.joinWorker(index, rackCount);
      }
      assertThat(topic.runUntilBalanced()).isLessThanOrEqualTo(12);
      assertBalanced(job, workerCount);

      assertThat(computeMeanFetchCount(job)).isLessThanOrEqualTo(initialFetchCount + 1);
    }
  }

  @Test
  void treatsAStartButNoRackLossAsMassRecovery() {
    List<NodeIdentity> workers = topic.joinWorkers(210, 3);
    JobState job = topic.submitJob("job", 210, 42);
    assertThat(MassRecovery.isInProgress(job)).isTrue();

    topic.runUntilBalanced();
    workers.stream()
        .filter(worker -> worker.rack().equals("rack-0"))
        .forEach(worker -> topic.failWorker(worker, workers.get(1)));

    assertThat(MassRecovery.isInProgress(job)).isFalse();
  }

  @Test
  void placesMergersInDistinctRacksAndApartFromAlternates() {
    topic.joinWorkers(600, 30);
    JobState job = topic.submitJob("job", 600, 120);

    List<MergerId> mergers = job.getMergeTree().listMergers();
    assertThat(
            mergers.stream()
                .map(merger -> job.getMergerAssignment(merger).primary().rack())
                .distinct())
        .hasSize(Math.min(30, mergers.size()));
    List<NodeIdentity> workers =
        mergers.stream().map(merger -> job.getMergerAssignment(merger).primary()).toList();
    MergerAlternates alternates = new MergerAlternates(topic.state);
    assertThat(mergers)
        .noneMatch(merger -> workers.contains(alternates.listAlternates(job, merger).getFirst()));
  }

  @ParameterizedTest
  @CsvSource({"40000,40000,4,4", "75000,30000,2,5", "99000,0,0,6", "110000,110000,4,4"})
  void spreadsLostRackBySpareCpu(
      int firstLoadPpm, int otherLoadPpm, int expectedFirstCount, int expectedMaxCount) {
    List<NodeIdentity> workers = topic.joinWorkers(6, 3);
    JobState job = topic.submitJob("job", 48, 6);
    topic.runUntilBalanced();
    NodeIdentity first = workers.getFirst();
    for (NodeIdentity worker : workers) {
      topic.appendRecord(
          new ControlRecord.NodeLoad(worker, worker.equals(first) ? firstLoadPpm : otherLoadPpm));
    }
    topic.runUntilBalanced();

    topic.failWorker(workers.get(1), first);
    topic.failWorker(workers.get(4), first);
    assertThat(listAssignments(job))
        .filteredOn(assignment -> first.equals(assignment.primary()))
        .hasSize(8 + expectedFirstCount);
    assertThat(countPrimaries(job).getMax()).isEqualTo(8 + expectedMaxCount);
  }

  @Test
  void changesOnlyAssignmentsOfFailedWorker() {
    List<NodeIdentity> workers = topic.joinWorkers(30, 3);
    JobState job = topic.submitJob("job", 60, 6);
    topic.runUntilBalanced();
    List<Assignment> before = listAssignments(job);

    topic.failWorker(workers.get(0), workers.get(1));
    topic.runUntilBalanced();

    for (int partition = 0; partition < 60; partition++) {
      Assignment old = before.get(partition);
      if (!workers.get(0).equals(old.primary()) && !workers.get(0).equals(old.standby())) {
        Assignment assignment = job.getAssignment(partition);
        assertThat(assignment)
            .isEqualTo(
                workers.get(0).equals(old.reserve()) ? old.withReserve(assignment.reserve()) : old);
      }
    }
  }

  @Test
  void avoidsFailingRackForNewStandbysAndMergers() {
    List<NodeIdentity> workers = topic.joinWorkers(12, 4);
    JobState job = topic.submitJob("job", 48, 4);
    NodeIdentity root = job.getMergerAssignment(job.getMergeTree().getRoot()).primary();
    List<Assignment> before = listAssignments(job);

    topic.failWorker(root, workers.stream().filter(w -> !w.equals(root)).findFirst().orElseThrow());
    topic.appendTick();

    assertThat(job.getMergerAssignment(job.getMergeTree().getRoot()).primary().rack())
        .isNotEqualTo(root.rack());
    for (int partition = 0; partition < 48; partition++) {
      NodeIdentity standby = job.getAssignment(partition).standby();
      if (!standby.equals(before.get(partition).standby())) {
        assertThat(standby.rack()).isNotEqualTo(root.rack());
      }
    }
  }

  @Test
  void usesAnotherWorkerAsStandbyInSingleRack() {
    topic.joinWorkers(4, 1);
    JobState job = topic.submitJob("job", 12, 2);

    Map<NodeIdentity, List<Assignment>> byPrimary =
        listAssignments(job).stream().collect(Collectors.groupingBy(Assignment::primary));

    byPrimary.forEach(
        (primary, assignments) ->
            assertThat(assignments.stream().map(Assignment::standby).distinct())
                .hasSizeGreaterThan(1)
                .doesNotContain(primary)
                .doesNotContainNull());
  }

  @Test
  void balancesWithoutPlannedMovesWhenAllWorkersRestart() {
    topic.joinWorkers(6, 3);
    JobState job = topic.submitJob("job", 24, 3);
    topic.runUntilBalanced();

    for (int index = 0; index < 6; index++) {
      topic.joinWorker(index, 3);
    }
    topic.appendTick();

    assertBalanced(job, 6);
  }

  @Test
  void placesNothingWhileWorkersKeepReturningFromOutage() {
    JobState job = startJobAndLoseAllWorkers(40);

    for (int index = 0; index < 39; index++) {
      topic.joinWorker(index, 4);
      IntStream.range(0, index < 9 ? 20 : 2).forEach(_ -> topic.appendTick());
      assertThat(listAssignments(job)).allMatch(assignment -> assignment.primary() == null);
    }
    topic.joinWorker(39, 4);
    topic.appendTick();

    assertBalanced(job, 40);
  }

  @ParameterizedTest
  @CsvSource({"2,30", "10,3"})
  void placesEverythingOnReturnedWorkersAfterTimeout(int workerCount, int timeoutSeconds) {
    JobState job = startJobAndLoseAllWorkers(40);

    topic.joinWorkers(workerCount, 2);
    IntStream.range(0, timeoutSeconds).forEach(_ -> topic.appendTick());

    assertBalanced(job, workerCount);
  }

  @Test
  void doesNotOverloadFirstWorkersWhileDeadOnesAreReplaced() {
    List<NodeIdentity> deadWorkers = topic.joinWorkers(120, 12);
    JobState job = topic.submitJob("job", 120, 24);
    topic.runUntilBalanced();

    for (int index = 0; index < 120; index++) {
      NodeIdentity returned = topic.joinWorker(index, 12);
      for (int dead = 3 * index + 1; dead < Math.min(120, 3 * index + 4); dead++) {
        topic.failWorker(deadWorkers.get(dead), returned);
      }
      if (index % 6 == 5) {
        topic.appendTick();
      }
      assertThat(listAssignments(job))
          .filteredOn(assignment -> assignment.primary() != null)
          .map(Assignment::primary)
          .allSatisfy(worker -> assertThat(countPartitions(job, worker)).isLessThanOrEqualTo(3));
    }

    topic.runUntilBalanced();
    assertBalanced(job, 120);
  }

  @Test
  void keepsPrimaryUntilSuccessorIsReady() {
    List<NodeIdentity> workers = topic.joinWorkers(3, 3);
    JobState job = topic.submitJob("job", 12, 3);
    topic.runUntilBalanced();

    topic.appendRecord(new ControlRecord.NodeDraining(workers.getFirst()));
    topic.appendTick();
    assertThat(listAssignments(job))
        .filteredOn(assignment -> assignment.successor() != null)
        .hasSize(4)
        .allMatch(assignment -> workers.getFirst().equals(assignment.primary()));

    topic.runUntilBalanced();
    assertThat(job.getPlacement().hasPrimary(workers.getFirst())).isFalse();
    assertBalanced(job, 2);
  }

  @Test
  void makesReserveTheStandbyWithTheEviction() {
    List<NodeIdentity> workers = topic.joinWorkers(12, 4);
    JobState job = topic.submitJob("job", 48, 4);
    topic.runUntilBalanced();
    List<Assignment> before = listAssignments(job);

    workers.stream()
        .filter(worker -> worker.rack().equals("rack-0"))
        .forEach(worker -> topic.failWorker(worker, workers.get(1)));

    for (int partition = 0; partition < 48; partition++) {
      Assignment old = before.get(partition);
      assertThat(Stream.of(old.primary(), old.standby(), old.reserve()).map(NodeIdentity::rack))
          .doesNotHaveDuplicates();
      boolean isAffected =
          old.primary().rack().equals("rack-0") || old.standby().rack().equals("rack-0");
      assertThat(job.getAssignment(partition).standby())
          .isEqualTo(isAffected ? old.reserve() : old.standby());
    }
  }

  @Test
  void keepsStandbyUntilItsReplacementReportsACompleteCopy() {
    topic.joinWorkers(6, 3);
    JobState job = topic.submitJob("job", 48, 6);
    topic.runUntilBalanced();
    List<Assignment> before = listAssignments(job);

    for (NodeIdentity worker : listMembers()) {
      topic.appendRecord(
          new ControlRecord.NodeLoad(worker, worker.id().equals("worker-0") ? 75_000 : 30_000));
    }
    IntStream.range(0, 10).forEach(_ -> topic.appendTick());
    List<Assignment> planned = listAssignments(job);
    topic.reportReady(job);

    assertThat(planned).anyMatch(assignment -> assignment.nextStandby() != null);
    assertThat(planned.stream().map(Assignment::standby))
        .isEqualTo(before.stream().map(Assignment::standby).toList());
    assertThat(listAssignments(job).stream().map(Assignment::standby))
        .isEqualTo(planned.stream().map(Assignment::findPlannedStandby).toList());
  }

  @Test
  void placesSmallJobsOnDifferentWorkers() {
    topic.joinWorkers(6, 3);

    assertThat(
            IntStream.range(0, 3)
                .mapToObj(index -> topic.submitJob("job-" + index, 2, 1))
                .flatMap(job -> listAssignments(job).stream().map(Assignment::primary)))
        .doesNotHaveDuplicates();
  }

  private static long countPartitions(JobState job, NodeIdentity worker) {
    return listAssignments(job).stream().map(Assignment::primary).filter(worker::equals).count();
  }

  private JobState startJobAndLoseAllWorkers(int workerCount) {
    List<NodeIdentity> workers = topic.joinWorkers(workerCount, 4);
    JobState job = topic.submitJob("job", workerCount, 8);
    topic.runUntilBalanced();
    workers.forEach(worker -> topic.appendRecord(new ControlRecord.NodeLeft(worker)));
    IntStream.range(0, 600).forEach(_ -> topic.appendTick());
    return job;
  }

  private static void assertTakenOverByStandbys(
      List<Assignment> before, JobState job, String rack) {
    for (int partition = 0; partition < before.size(); partition++) {
      Assignment old = before.get(partition);
      assertThat(job.getAssignment(partition).primary())
          .isEqualTo(old.primary().rack().equals(rack) ? old.standby() : old.primary());
    }
  }

  private static void assertBalanced(JobState job, int workerCount) {
    IntSummaryStatistics counts = countPrimaries(job);
    assertThat(counts.getCount()).isEqualTo(workerCount);
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
    assertThat(listAssignments(job))
        .allMatch(assignment -> assignment.successor() == null)
        .allMatch(assignment -> !assignment.standby().rack().equals(assignment.primary().rack()));
  }

  private static IntSummaryStatistics countPrimaries(JobState job) {
    return listAssignments(job).stream()
        .collect(Collectors.groupingBy(Assignment::primary))
        .values()
        .stream()
        .mapToInt(List::size)
        .summaryStatistics();
  }

  /** Returns the mean number of log partitions that a worker reads. */
  private static double computeMeanFetchCount(JobState job) {
    long fetchCount =
        IntStream.range(0, job.getPartitionCount())
            .mapToObj(
                index -> Map.entry(job.getAssignment(index).primary(), job.getLogPartition(index)))
            .distinct()
            .count();
    return (double) fetchCount / countPrimaries(job).getCount();
  }

  private List<NodeIdentity> listMembers() {
    return topic.state.listNodes().stream()
        .filter(NodeState::hasMembership)
        .map(NodeState::identity)
        .toList();
  }

  private NodeIdentity findMember(String rack) {
    return listMembers().stream().filter(node -> node.rack().equals(rack)).findAny().orElseThrow();
  }
}
