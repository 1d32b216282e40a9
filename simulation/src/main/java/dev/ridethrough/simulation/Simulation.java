package dev.ridethrough.simulation;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.simulation.check.RunReport;
import dev.ridethrough.simulation.client.JobDriver;
import dev.ridethrough.simulation.fault.BrokerFleet;
import dev.ridethrough.simulation.fault.FaultInjector;
import dev.ridethrough.simulation.fault.FaultProfile;
import dev.ridethrough.simulation.fault.Fleet;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulation.workload.JobSpec;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.backup.BackupMessage;
import dev.ridethrough.worker.backup.policy.BackupThresholds;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a random cluster runs random jobs under random faults, while the clients check every
 * reply. Then the faults end, and everything must become exact within the time that P3 allows.
 */
public final class Simulation {
  private static final int LARGEST_WORKER_COUNT = 1_000;
  private static final int RACK_SIZE = 20;
  private static final int MAX_TRACED_RECORD_BYTES = 300;
  private static final long START_TIMEOUT_MILLIS = 10_000;
  private static final long SLOW_RACK_DETECTION_MILLIS = 25_000;

  /**
   * The outcome of one seed.
   *
   * @param failure a broken promise, or an exception of the product; null if the seed passed
   */
  public record Outcome(
      long seed,
      LogKind logKind,
      int workerCount,
      long traceHash,
      Map<RunReport.Counter, Long> counts,
      @Nullable Throwable failure) {}

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RunReport report;
  private final int workerCount;
  private final boolean allowsLateness;
  private final boolean hasTables;
  private final boolean favorsUpdates;
  private final boolean hasSlowRack;
  private final BrokerFleet brokers;
  private final Fleet fleet;
  private final BackupThresholds backupThresholds;
  private final List<JobDriver> jobs = new ArrayList<>();

  private Simulation(
      long seed, LogKind logKind, @Nullable Integer fixedWorkerCount, @Nullable PrintWriter trace) {
    cluster = new SimulatedCluster(seed);
    allowsLateness = allowsLateness(seed);
    backupThresholds = chooseBackupThresholds(seed);
    hasTables = Math.floorMod(seed, 5) == 3;
    favorsUpdates = favorsUpdates(seed);
    hasSlowRack = hasSlowRack(seed);
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom().split();
    report = new RunReport(scheduler, trace);
    boolean spansFiveRacks = logKind == LogKind.BROKERS && spansFiveRacks(seed);
    int minRackCount =
        spansFiveRacks
            ? BrokerFleet.TWO_FAULT_RACK_COUNT
            : backupThresholds.forcesOmission() || hasSlowRack ? 3 : 1;
    workerCount =
        fixedWorkerCount == null ? Math.max(minRackCount, drawWorkerCount()) : fixedWorkerCount;
    int rackCount = Math.max(workerCount / RACK_SIZE, Math.max(minRackCount, random.nextInt(1, 5)));
    brokers =
        spansFiveRacks
            ? new BrokerFleet(
                cluster,
                Draws.drawElement(random, 5, 5, 5, 7),
                minRackCount,
                Draws.drawElement(random, 1, 2, 2))
            : new BrokerFleet(
                cluster,
                logKind == LogKind.BROKERS ? Draws.drawElement(random, 1, 3, 3, 3, 3, 3, 4, 5) : 0);
    fleet =
        new Fleet(
            cluster, rackCount, random.nextInt(1, 4), workerCount, backupThresholds, favorsUpdates);
    report.traceEvent(
        () -> "%s in %d racks, brokers=%s".formatted(fleet.listMachines(), rackCount, brokers));
    cluster.getBroker().addAppendListener(this::traceControlRecord);
    cluster.getNetwork().setSendListener(this::countMessage);
  }

  /** Returns whether the jobs of {@code seed} have an allowed lateness. */
  public static boolean allowsLateness(long seed) {
    return Math.floorMod(seed, 3) == 1;
  }

  /**
   * Returns whether the jobs of {@code seed} have split panes, checkpoints, rows behind the
   * watermark, and updates that replace their queries. The first seeds keep their earlier workload.
   */
  public static boolean favorsUpdates(long seed) {
    return seed >= 2_000 && seed % 13 == 12;
  }

  /** Returns whether {@code seed} has a slow rack, and enough workers for its duplicates. */
  public static boolean hasSlowRack(long seed) {
    return seed >= 2_000 && seed % 37 == 36;
  }

  /** Returns whether the production brokers of {@code seed} run in five racks. */
  private static boolean spansFiveRacks(long seed) {
    return Math.floorMod(seed, 7) == 6;
  }

  /** In two of 11 seeds, a few keys get the backups that otherwise only large states have. */
  private static BackupThresholds chooseBackupThresholds(long seed) {
    return switch (Math.floorMod(seed, 11)) {
      case 4 -> new BackupThresholds(0, true);
      case 9 -> new BackupThresholds(4, true);
      default -> BackupThresholds.DEFAULT;
    };
  }

  /** Runs {@code seed}, with a random number of workers unless {@code workerCount} is given. */
  public static Outcome runSeed(
      long seed, LogKind logKind, @Nullable Integer workerCount, @Nullable PrintWriter trace) {
    Simulation simulation = new Simulation(seed, logKind, workerCount, trace);
    Throwable failure = null;
    try {
      simulation.runFaults();
      new ProgressChecker(simulation.cluster, simulation.fleet, simulation.brokers, simulation.jobs)
          .checkProgress();
    } catch (RuntimeException | AssertionError | StackOverflowError cause) {
      failure = cause;
    }
    RunReport report = simulation.report;
    report.addCount(
        RunReport.Counter.SIMULATED_SECOND, simulation.scheduler.getElapsedMillis() / 1_000);
    return new Outcome(
        seed,
        logKind,
        simulation.workerCount,
        simulation.scheduler.getTraceHash(),
        report.getCounts(),
        failure);
  }

  private int drawWorkerCount() {
    if (hasSlowRack) {
      return random.nextInt(26, 33);
    }
    if (random.nextInt(20_000) == 0) {
      return LARGEST_WORKER_COUNT;
    }
    return random.nextInt(200) == 0 ? random.nextInt(10, 80) : random.nextInt(1, 7);
  }

  private void runFaults() {
    FaultProfile profile = drawProfile();
    report.traceEvent(profile::toString);
    if (profile.scope() != FaultProfile.Scope.EVERYTHING || brokers.toleratesTwoRacks()) {
      scheduler.runUntil(() -> brokers.findIncompleteBroker() == null, START_TIMEOUT_MILLIS);
    }
    // A job usually finds its workers, and otherwise they join while it runs.
    scheduler.runFor(
        profile.scope() != FaultProfile.Scope.EVERYTHING || random.nextInt(4) > 0 ? 200 : 0);
    startJob("first", profile);
    if (random.nextInt(8) == 0) {
      JobDriver job = startJob("second", profile);
      if (random.nextBoolean()) {
        scheduler.scheduleMillis(random.nextLong(profile.durationMillis()), job::replaceJob);
      }
    }
    scheduler.runFor(random.nextLong(3_000));
    FaultInjector injector = new FaultInjector(cluster, fleet, brokers, profile, report);
    if (hasSlowRack) {
      injector.startSlowRack();
      scheduler.runFor(SLOW_RACK_DETECTION_MILLIS);
      ClusterState state = fleet.getClusterState();
      report.addCount(
          RunReport.Counter.SLOW_WORKER,
          state.listMembers(NodeIdentity.Role.WORKER).stream().filter(state::isSlow).count());
    }
    injector.startFaults();
    scheduler.runFor(profile.durationMillis());
    injector.stopFaults();
  }

  private FaultProfile drawProfile() {
    if (hasSlowRack) {
      return FaultProfile.drawSlowRackProfile(random);
    }
    if (brokers.spansFiveRacks()
        && workerCount >= BrokerFleet.TWO_FAULT_RACK_COUNT
        && random.nextInt(3) == 0) {
      return FaultProfile.createTwoRackProfile();
    }
    return backupThresholds.forcesOmission() && random.nextInt(4) > 0
        ? FaultProfile.createTakeoverProfile()
        : FaultProfile.drawProfile(random, workerCount < RACK_SIZE, brokers.isReplicated());
  }

  private JobDriver startJob(String name, FaultProfile profile) {
    JobSpec spec =
        JobSpec.drawJob(
            name,
            workerCount,
            profile.holdsReplay() || backupThresholds.forcesOmission(),
            backupThresholds.forcesOmission(),
            allowsLateness,
            hasTables,
            favorsUpdates,
            random);
    report.traceEvent(spec::yaml);
    jobs.add(
        new JobDriver(
            new JobDriver.Setup(
                cluster,
                fleet,
                report,
                spec,
                workerCount,
                profile.getDelayLimit(spec.throttlesReplay()))));
    return jobs.getLast();
  }

  private void countMessage(Transport.Channel channel, byte[] bytes) {
    if (channel == Transport.Channel.BACKUP) {
      BackupMessage message = BackupMessage.decodeMessage(bytes);
      if (message.hasSelfContainedBackup()) {
        report.addCount(RunReport.Counter.SELF_CONTAINED_BACKUP, 1);
      } else if (message.omitsValues()) {
        report.addCount(RunReport.Counter.SPARSE_BACKUP, 1);
      }
    } else if (channel == Transport.Channel.MERGE
        && MergeMessage.decodeMessage(bytes) instanceof MergeMessage.EarlyPublication) {
      report.addCount(RunReport.Counter.EARLY_PUBLICATION, 1);
    }
  }

  private void traceControlRecord(LogPartition partition, LogRecord record) {
    if (partition.equals(Topics.CONTROL)) {
      int length = Math.min(record.value().length - 1, MAX_TRACED_RECORD_BYTES);
      report.traceEvent(
          () ->
              record.offset()
                  + " "
                  + new String(record.value(), 1, length, StandardCharsets.UTF_8));
    }
  }
}
