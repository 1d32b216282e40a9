package dev.ridethrough.core.control;

import static dev.ridethrough.core.control.ControlTopic.listAssignments;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.control.ControlRecord.JobSubmitted;
import dev.ridethrough.core.control.ControlRecord.NodeSuspected;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.time.LatePosition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ClusterStateTest {
  @Test
  void dividesTheJobsAmongTheGatewaysAfterEachChange() {
    ControlTopic topic = new ControlTopic();
    NodeIdentity first = joinGateway(topic, "first");
    assertThat(topic.state.listOwnedJobs(first)).isEmpty();

    List<JobState> jobs =
        IntStream.range(0, 20).mapToObj(index -> topic.submitJob("job" + index, 1, 1)).toList();
    assertThat(topic.state.listOwnedJobs(first)).isEqualTo(jobs);

    NodeIdentity second = joinGateway(topic, "second");
    List<JobState> firstJobs = topic.state.listOwnedJobs(first);
    assertThat(topic.state.listOwnedJobs(second))
        .isNotEmpty()
        .isEqualTo(jobs.stream().filter(job -> !firstJobs.contains(job)).toList());
  }

  private static NodeIdentity joinGateway(ControlTopic topic, String id) {
    NodeIdentity gateway =
        new NodeIdentity(id, topic.records.size(), NodeIdentity.Role.GATEWAY, "rack", id, id);
    topic.appendRecord(new ControlRecord.NodeJoined(gateway, topic.records.size()));
    return gateway;
  }

  @Test
  void listsOnlyTheJobOfASingleJobRecordAsChanged() {
    ControlTopic topic = new ControlTopic();
    NodeIdentity worker = topic.joinWorker(0, 1);
    topic.submitJob("other", 1, 1);
    JobState job = topic.submitJob("job", 1, 1);

    for (ControlRecord record :
        List.of(
            new ControlRecord.JobClosed(job.getId(), 1_000, true, null),
            new ControlRecord.JobProgress(job.getId(), List.of()),
            new ControlRecord.LateRecordsSealed(job.getId(), List.of(), LatePosition.ZERO, 0),
            new ControlRecord.RevisionProgress(job.getId(), 1, List.of()),
            new ControlRecord.PanesLost(job.getId(), Map.of()),
            new ControlRecord.PartitionsReady(job.getId(), List.of(0), worker))) {
      long version = topic.state.getVersion();
      assertThat(topic.state.listChangedJobs(version)).isEmpty();
      topic.appendRecord(record);
      assertThat(topic.state.listChangedJobs(version)).as("%s", record).containsExactly(job);
    }
  }

  @Test
  void listsAllJobsAsChangedAfterMembershipChangeRebalanceOrSnapshot() {
    ControlTopic topic = new ControlTopic();
    topic.joinWorker(0, 2);
    List<JobState> jobs = List.of(topic.submitJob("first", 4, 1), topic.submitJob("second", 4, 1));
    assertThat(topic.state.listChangedJobs(topic.state.getVersion() - 1)).contains(jobs.getLast());
    topic.runUntilBalanced();

    long version = topic.state.getVersion();
    topic.joinWorker(1, 2);
    assertThat(topic.state.listChangedJobs(version)).isEqualTo(jobs);

    version = topic.state.getVersion();
    for (int tickCount = 0; tickCount < 100; tickCount++) {
      topic.appendTick();
    }
    assertThat(topic.state.listChangedJobs(version)).isEqualTo(jobs);

    version = topic.state.getVersion();
    topic.appendRecord(new ControlRecord.JobClosed(jobs.getFirst().getId(), 1_000, true, null));
    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(topic.state.createSnapshot());
    assertThat(restored.listChangedJobs(version)).hasSize(2);
  }

  @Test
  void ignoresLateCopiesOfDeletedAndRefusedSubmissions() {
    ControlTopic topic = new ControlTopic();
    JobSubmitted winner = topic.createSubmission("job", 4, 1);
    topic.appendRecord(winner);
    JobSubmitted loser = topic.createSubmission("job", 4, 1);
    topic.appendRecord(loser);
    assertThat(topic.state.findJob("job").getId()).isEqualTo(winner.jobId());

    topic.appendRecord(new ControlRecord.JobDeleted(winner.jobId()));
    topic.appendRecord(loser);
    topic.appendRecord(winner);

    assertThat(topic.state.listJobs()).isEmpty();
  }

  @Test
  void ignoresLateJoinAndReportsOfEarlierIncarnation() {
    ControlTopic topic = new ControlTopic();
    List<NodeIdentity> workers = topic.joinWorkers(3, 3);
    long observedOffset = topic.records.size();
    NodeIdentity restarted = topic.joinWorker(0, 3);

    topic.appendRecord(new ControlRecord.NodeJoined(workers.get(0), observedOffset));
    topic.appendRecord(new NodeSuspected("worker-0", workers.get(1), observedOffset, false));
    topic.appendRecord(new NodeSuspected("worker-0", workers.get(2), observedOffset, false));

    assertThat(topic.state.isMember(restarted)).isTrue();
  }

  @Test
  void omitsOutageFromRecoveryAgeUnlessItEndedBeforeTheSnapshot() {
    ControlTopic topic = new ControlTopic();
    NodeIdentity worker = topic.joinWorker(0, 1);
    JobState job = topic.submitJob("job", 1, 1);
    topic.appendRecord(new ControlRecord.NodeLeft(worker));
    Recovery recovery = job.listRecoveries().getLast();
    topic.appendTick();
    ClusterState restoredInOutage = new ClusterState();
    restoredInOutage.restoreSnapshot(topic.state.createSnapshot());
    topic.joinWorker(0, 1);
    topic.appendTick();
    ClusterState restoredAfterOutage = new ClusterState();
    restoredAfterOutage.restoreSnapshot(topic.state.createSnapshot());

    assertThat(topic.state.computeRecoveryAgeMillis(recovery)).isEqualTo(1_000);
    assertThat(restoredInOutage.computeRecoveryAgeMillis(recovery)).isZero();
    assertThat(restoredAfterOutage.computeRecoveryAgeMillis(recovery)).isEqualTo(2_000);
  }

  @Test
  void omitsGapBetweenRecordsFromRecoveryAgeUntilClockStepsBack() {
    ControlTopic topic = new ControlTopic();
    topic.joinWorker(0, 1);
    JobState job = topic.submitJob("job", 1, 1);
    topic.joinWorker(0, 1);
    Recovery recovery = job.listRecoveries().getLast();

    topic.timeMillis += 600_000;
    topic.appendTick();
    assertThat(topic.state.computeRecoveryAgeMillis(recovery)).isZero();

    topic.timeMillis = recovery.startMillis();
    topic.appendRecord(new ControlRecord.Barrier());
    topic.appendTick();
    assertThat(topic.state.computeRecoveryAgeMillis(recovery)).isEqualTo(1_000);
  }

  @Test
  void mergesFailuresIntoOneRecoveryUntilAllPartitionsAreReady() {
    ControlTopic topic = new ControlTopic();
    List<NodeIdentity> workers = topic.joinWorkers(6, 3);
    JobState job = topic.submitJob("job", 12, 2);
    long startMillis = topic.timeMillis;
    topic.failWorker(workers.get(0), workers.get(1));
    topic.timeMillis += 100;
    topic.failWorker(workers.get(3), workers.get(1));
    assertThat(job.listRecoveries().getLast().pendingPartitions()).hasSize(4);

    topic.timeMillis += 900;
    topic.reportReady(job);

    assertThat(job.listRecoveries())
        .containsExactly(
            new Recovery(
                startMillis, startMillis + 1_000, List.of("worker-0", "worker-3"), List.of()));
  }

  @Test
  void compressesSnapshotOf600WorkersToAFewFragments() {
    ControlTopic topic = new ControlTopic();
    topic.joinWorkers(600, 30);
    topic.submitJob("job", 600, 120);

    assertThat(topic.state.createSnapshot().encodeSnapshot().length).isLessThan(32 << 10);
  }

  @Property(tries = 100, seed = "1")
  void reachesSameValidStateFromSnapshotAsFromWholeTopic(@ForAll long seed) {
    Random random = new Random(seed);
    ControlTopic topic = new ControlTopic();
    int rackCount = 1 + random.nextInt(4);
    appendRandomRecords(topic, random, rackCount, 40);
    int baseOffset = topic.records.size();
    byte[] content = topic.state.createSnapshot().encodeSnapshot();
    appendRandomRecords(topic, random, rackCount, 45);
    topic.runUntilBalanced();

    ClusterState restored = new ClusterState();
    topic
        .records
        .subList(0, random.nextInt(baseOffset))
        .forEach(record -> ControlTopic.applyRecord(restored, record));
    restored.restoreSnapshot(ClusterSnapshot.decodeSnapshot(content));
    topic
        .records
        .subList(baseOffset, topic.records.size())
        .forEach(record -> ControlTopic.applyRecord(restored, record));

    assertThat(restored.createSnapshot()).isEqualTo(topic.state.createSnapshot());
  }

  private static void appendRandomRecords(
      ControlTopic topic, Random random, int rackCount, int count) {
    for (int index = 0; index < count; index++) {
      List<NodeState> nodes = topic.state.listNodes();
      switch (nodes.isEmpty() ? 0 : random.nextInt(10)) {
        case 0, 1, 2 -> topic.joinWorker(random.nextInt(8), rackCount);
        case 3 -> topic.failWorker(drawNode(nodes, random), drawNode(nodes, random));
        case 4 -> topic.appendRecord(new ControlRecord.NodeDraining(drawNode(nodes, random)));
        case 5 -> topic.submitJob("job-" + random.nextInt(2), 4 + random.nextInt(40), 4);
        case 6 -> topic.state.listJobs().forEach(topic::reportReady);
        case 7 -> appendCopy(topic, random.nextInt(topic.records.size()));
        default -> topic.appendTick();
      }
      topic.state.listJobs().forEach(job -> assertValidAssignments(topic.state, job));
    }
  }

  private static void appendCopy(ControlTopic topic, int offset) {
    topic.appendRecord(ControlRecord.decodeRecord(topic.records.get(offset).value()));
  }

  private static NodeIdentity drawNode(List<NodeState> nodes, Random random) {
    return nodes.get(random.nextInt(nodes.size())).identity();
  }

  private static void assertValidAssignments(ClusterState state, JobState job) {
    for (Assignment assignment : listAssignments(job)) {
      assertThat(Arrays.asList(assignment.primary(), assignment.standby(), assignment.successor()))
          .allMatch(worker -> worker == null || state.isMember(worker));
      assertThat(Arrays.asList(assignment.standby(), assignment.successor()))
          .allMatch(worker -> worker == null || !worker.equals(assignment.primary()));
    }
  }
}
