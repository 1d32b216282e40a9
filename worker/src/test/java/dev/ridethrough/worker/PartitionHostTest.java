package dev.ridethrough.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.InputRecordCodec;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.control.ClusterMember;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.merge.WindowPartial;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.node.StepDeadline;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.node.Transport.Channel;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.SimulatedProcess;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import dev.ridethrough.worker.backup.BackupMessage;
import dev.ridethrough.worker.backup.BackupScheduler;
import dev.ridethrough.worker.backup.StandbyStore;
import dev.ridethrough.worker.backup.WorkerSpeed;
import dev.ridethrough.worker.backup.policy.BackupThresholds;
import dev.ridethrough.worker.execution.IntervalTable;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.merge.FinishedWindows;
import dev.ridethrough.worker.merge.MergeService;
import dev.ridethrough.worker.merge.OperatorPlan;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.table.CopiedTables;
import dev.ridethrough.worker.table.WorkerTables;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Restores one partition from every prefix of its primary's backup messages. */
class PartitionHostTest {
  private static final long WINDOW_MILLIS = 4_000;
  private static final int BATCH_COUNT = 16;
  private static final int NEW_KEYS_PER_BATCH = 1_500;
  private static final String JOB_FILE =
      """
      name: job
      source:
        name: events
        columns: {item: BIGINT, ts: TIMESTAMP}
        partition_key: item
        event_time: ts
        partitions: 1
      error_budget: 0
      backup: {mode: fixed_interval, interval: 200ms}
      queries:
        item_counts:
          sql: >
            SELECT window_start, window_end, item, COUNT(*) AS row_count
            FROM TABLE(HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND))
            GROUP BY window_start, window_end, item
      """;

  private final SimulatedCluster cluster = new SimulatedCluster(1);
  private final Scheduler scheduler = cluster.getScheduler();
  private final List<BackupMessage> messages = new ArrayList<>();
  private final JobState job = recordBackups();
  private final List<OperatorPlan> operators = OperatorPlan.listOperators(job.getPlan());
  private final FinishedWindows finished =
      new FinishedWindows(
          operators, List.of(TimeRanges.of(0, WINDOW_MILLIS - 999)), TimeRanges.EMPTY);

  /** A host with the primary's identity, whose steps all start after their deadline. */
  private final class RestoringAgent implements Agent, Transport {
    final PartitionHost host;
    final LiveReader live;
    final ReplayScheduler replay;
    final MergeService merges;
    final StepDeadline passedDeadline;
    final List<WindowPartial> partials = new ArrayList<>();

    RestoringAgent(NodeEnvironment base, int messageCount) {
      NodeEnvironment environment =
          new NodeEnvironment(
              job.getAssignment(0).primary(),
              base.clock(),
              base.random(),
              base.log(),
              this,
              base.tasks(),
              base.memory());
      StandbyStore store = new StandbyStore(environment);
      messages.subList(0, messageCount).forEach(message -> store.handleEntries("primary", message));
      InputRecordCodec codec = new InputRecordCodec(job.getPlan());
      WorkerSpeed speed = new WorkerSpeed(base.clock(), 1 << 20);
      ClusterMember member = new ClusterMember(base);
      merges =
          new MergeService(
              environment,
              member.getControlClient(),
              member.getPeerMonitor(),
              new JobMemory(base.memory(), "job"),
              CopiedTables.NONE,
              job,
              operators);
      WorkerTables tables = new WorkerTables(environment, job);
      live = new LiveReader(environment, job, codec, tables);
      replay = new ReplayScheduler(environment, _ -> 0, job, codec, tables, speed);
      BackupScheduler backups =
          new BackupScheduler(environment, job, merges, speed, () -> 0, BackupThresholds.DEFAULT);
      host =
          new PartitionHost(
              environment,
              new JobMemory(base.memory(), "job"),
              merges,
              store,
              backups,
              live,
              replay);
      passedDeadline = new StepDeadline(base.clock(), base.clock().getNanos());
    }

    @Override
    public int doWork() {
      host.handleJobChange(job, finished);
      replay.planScans(host::listReplayingPartitions, Long.MAX_VALUE, true);
      return host.startPartitions(job, finished, passedDeadline)
          + live.readRecords(Long.MAX_VALUE)
          + replay.readRecords()
          + (host.emitPendingWindows(true, Long.MAX_VALUE) ? 1 : 0)
          + (host.emitPendingWindows(false, Long.MAX_VALUE) ? 1 : 0)
          + merges.doWork(false);
    }

    @Override
    public void setHandler(Channel channel, Handler handler) {}

    @Override
    public void sendMessage(String address, Channel channel, byte[] message) {
      if (channel == Channel.MERGE
          && MergeMessage.decodeMessage(message) instanceof MergeMessage.Delivery delivery) {
        delivery.batch().partials().stream()
            .filter(partial -> partial.endMillis() == WINDOW_MILLIS)
            .forEach(partials::add);
      }
    }
  }

  @Test
  void countsEveryRowOnceAfterRestoringAtEveryPosition() {
    List<Long> readRowCounts = new ArrayList<>();
    for (int messageCount = 0; messageCount <= messages.size(); messageCount++) {
      SimulatedProcess<RestoringAgent> process = startAgent(messageCount);
      RestoringAgent agent = process.getAgent();
      assertThat(scheduler.runUntil(() -> !agent.partials.isEmpty(), 5_000)).isTrue();
      assertThat(countKeysByRowCount(agent.partials.getFirst()))
          .as("messageCount=%d", messageCount)
          .isEqualTo(
              Map.of("1", 2L * NEW_KEYS_PER_BATCH, "2", (BATCH_COUNT - 1L) * NEW_KEYS_PER_BATCH));
      readRowCounts.add(agent.live.getCounters().getRowCount());
      process.killProcess();
    }
    assertThat(readRowCounts.stream().distinct()).hasSizeGreaterThan(BATCH_COUNT / 2);
  }

  @Test
  void releasesPartitionThatIsStoppedAfterAnyStepOfItsRestore() {
    int stepCount = 0;
    for (boolean isRestoring = true; isRestoring; stepCount++) {
      RestoringAgent agent = startAgent(messages.size()).getAgent();
      agent.host.handleJobChange(job, finished);
      for (int index = 0; index < stepCount; index++) {
        assertThat(agent.host.startPartitions(job, finished, agent.passedDeadline)).isOne();
      }
      isRestoring = agent.host.isStartingPartitions();
      agent.host.stopAllPartitions();
      assertThat(agent.host.startPartitions(job, finished, agent.passedDeadline)).isZero();
      assertThat(agent.host.measurePartitions().getCount()).isZero();
    }
    assertThat(stepCount).isGreaterThan(BATCH_COUNT);
  }

  @Test
  void omitsStatusOfHedgeUntilItsAssignmentIsApplied() {
    RestoringAgent agent = startAgent(0).getAgent();
    agent.host.setHedgedPartitions(job, Set.of(0));
    while (agent.host.isStartingPartitions()) {
      agent.host.startPartitions(job, finished, agent.passedDeadline);
    }
    assertThat(agent.host.describePartitions(job)).isEmpty();

    agent.host.handleJobChange(job, finished);
    assertThat(agent.host.describePartitions(job)).hasSize(1);
  }

  private SimulatedProcess<RestoringAgent> startAgent(int messageCount) {
    return cluster.startProcess(
        "restoring",
        Role.WORKER,
        "rack-2",
        environment -> new RestoringAgent(environment, messageCount));
  }

  /** Runs a backfill whose windows cannot finish, so that the log keeps all its input. */
  private JobState recordBackups() {
    var gatewayProcess = cluster.startProcess("gateway", Role.GATEWAY, "rack-0", GatewayNode::new);
    GatewayNode gateway = gatewayProcess.getAgent();
    List<SimulatedProcess<?>> processes = new ArrayList<>(List.of(gatewayProcess));
    for (int index = 0; index < 2; index++) {
      processes.add(
          cluster.startProcess("worker-" + index, Role.WORKER, "rack-" + index, WorkerNode::new));
      processes
          .getLast()
          .setHandler(
              Channel.BACKUP, (_, bytes) -> messages.add(BackupMessage.decodeMessage(bytes)));
      processes.getLast().setHandler(Channel.MERGE, (_, _) -> {});
    }
    scheduler.runFor(500);
    gateway.submitJob(
        JOB_FILE, JobPlanner.planJob(JOB_FILE, new ClusterSize(1, 1)), Callback.ignoreOutcome());
    scheduler.runFor(3_000);
    JobState state = gateway.getMember().getControlClient().getState().findJob("job");
    for (long index = 0; index < BATCH_COUNT + 6; index++) {
      long timeMillis = index * WINDOW_MILLIS / BATCH_COUNT;
      List<List<Long>> rows =
          LongStream.range(index * NEW_KEYS_PER_BATCH, (index + 2) * NEW_KEYS_PER_BATCH)
              .mapToObj(key -> List.of(key * 1_000_003, timeMillis))
              .toList();
      gateway
          .getIngestService()
          .ingestBatch(
              state.getId(),
              new BatchRequest(null, 0),
              RowBatch.fromRows(state.getPlan(), rows),
              Callback.ignoreOutcome());
      scheduler.runFor(400);
    }
    assertThat(scheduler.runUntil(() -> state.getClosedTimeMillis() >= WINDOW_MILLIS, 20_000))
        .isTrue();
    processes.forEach(SimulatedProcess::cutPower);
    messages.sort(Comparator.comparingLong(BackupMessage::sequence));
    return state;
  }

  private Map<String, Long> countKeysByRowCount(WindowPartial partial) {
    PartialMerger merger =
        new PartialMerger(job.getPlan(), operators.getFirst().reductions().getFirst());
    merger.addPartial(partial.reductions().getFirst());
    IntervalTable table =
        merger.buildTable(job.getPlan().queries().getFirst().listExchanges().getFirst());
    return new ResultBuilder(job.getPlan(), 0)
        .buildResult(WINDOW_MILLIS, 0, true, List.of(table)).groups().stream()
            .collect(
                Collectors.groupingBy(
                    group -> String.valueOf(group.rows().getFirst().values().getFirst()),
                    Collectors.counting()));
  }
}
