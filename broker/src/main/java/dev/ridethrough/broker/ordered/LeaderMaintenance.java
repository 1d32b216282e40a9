package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.raft.Members;
import dev.ridethrough.broker.raft.PeerReport;
import dev.ridethrough.broker.raft.PeerTable;
import dev.ridethrough.broker.raft.RaftReplica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes, on the leader, what follows from the brokers' reports and from the passage of time. */
final class LeaderMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderMaintenance.class);
  private static final long INTERVAL_MILLIS = 100;
  private static final long EPOCH_MILLIS = 30_000;

  /**
   * A broker from which no other has heard for this long is replaced, and so is a voter whose
   * journal has failed for as long. A reboot takes less.
   */
  private static final long ABSENCE_TIMEOUT_MILLIS = 120_000;

  /** Brokers report to each voter every 100 ms. A wrong suspicion at most moves partitions. */
  private static final long SUSPICION_TIMEOUT_MILLIS = 500;

  /** After a restart of all brokers, those that start this much later keep their partitions. */
  private static final long FIRST_REPORT_TIMEOUT_MILLIS = 5_000;

  private final ServerContext context;
  private final RandomGenerator random;
  private final boolean listsOtherBrokers;
  private final Supplier<Map<String, BrokerReport>> liveReportSupplier;

  /** How long each broker has been silent while there was a leader. Followers count it too. */
  private final Map<String, Long> silenceMillis = new TreeMap<>();

  private final Set<String> refusedAddresses = new HashSet<>();
  private List<Long> acceptedProcessIds = List.of();
  private long completeMembersIndex = -1;
  private long proposedEpoch;
  private long silenceCheckMillis;
  private int term;
  private boolean isWarm;
  private boolean isProposalPending;
  private long runMillis;
  private long observedEpoch = -1;
  private long epochEndMillis;

  /** {@code liveReportSupplier} returns the reports by address, this broker's own included. */
  LeaderMaintenance(
      ServerContext context,
      RandomGenerator random,
      boolean listsOtherBrokers,
      Supplier<Map<String, BrokerReport>> liveReportSupplier) {
    this.context = context;
    this.random = random;
    this.listsOtherBrokers = listsOtherBrokers;
    this.liveReportSupplier = liveReportSupplier;
  }

  void handleOwnCommit() {
    isProposalPending = false;
  }

  /** Returns the registered processes to which no vote is due to move. */
  List<Long> listAcceptedProcessIds() {
    return term == context.raft().getTerm() ? acceptedProcessIds : List.of();
  }

  /** See {@link BrokerReport.ProcessState}. */
  long getCompleteMembersIndex() {
    return term == context.raft().getTerm() ? completeMembersIndex : -1;
  }

  List<BrokerReport.Silence> listSilences() {
    return silenceMillis.entrySet().stream()
        .map(entry -> new BrokerReport.Silence(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns the epoch after all entries of this leader's log. */
  long getProposedEpoch() {
    return Math.max(proposedEpoch, context.state().getEpoch());
  }

  void runMaintenance() {
    RaftReplica raft = context.raft();
    long nowMillis = raft.getPeers().getActiveMillis();
    if (!isWarm && context.state().getClusterId() != 0) {
      // A dry run links this code, which otherwise delays a new leader's first commit.
      isWarm = true;
      Map<String, BrokerReport> reports = liveReportSupplier.get();
      VoterPlanner planner = createPlanner(reports);
      planMetadataChanges(reports, planner);
      planner.planStep();
    }
    if (observedEpoch != context.state().getEpoch()) {
      // Every voter times the epoch, so that frequent elections do not prolong it.
      observedEpoch = context.state().getEpoch();
      epochEndMillis = nowMillis + EPOCH_MILLIS;
    }
    if (nowMillis >= silenceCheckMillis + INTERVAL_MILLIS) {
      measureSilence(raft.findLeaderAddress().isPresent() ? nowMillis - silenceCheckMillis : 0);
      silenceCheckMillis = nowMillis;
    }
    if (nowMillis < runMillis || !raft.canPropose()) {
      return;
    }
    runMillis = nowMillis + INTERVAL_MILLIS;
    if (term != raft.getTerm()) {
      term = raft.getTerm();
      isProposalPending = false;
      proposedEpoch = 0;
    }
    Map<String, BrokerReport> reports = liveReportSupplier.get();
    VoterPlanner planner = createPlanner(reports);
    acceptProcesses(reports, planner);
    completeMembersIndex =
        planner.completeAddresses().containsAll(planner.members().voters())
            ? planner.members().index()
            : -1;
    if (isProposalPending || raft.isChangingMembers()) {
      return;
    }
    List<Command> commands = planMetadataChanges(reports, planner);
    if (context.state().getClusterId() == 0) {
      commands.add(new Command.InitializeCluster(random.nextLong(1, Long.MAX_VALUE)));
    }

    Optional<VoterPlanner.Step> step = commands.isEmpty() ? planner.planStep() : Optional.empty();
    if (step.isPresent()) {
      changeMembers(step.get());
      return;
    }
    if (nowMillis >= epochEndMillis) {
      epochEndMillis = nowMillis + EPOCH_MILLIS;
      proposedEpoch = context.state().getEpoch() + 1;
      commands.add(new Command.AdvanceEpoch(proposedEpoch));
    }
    releaseChunks(reports, planner.members().voters(), commands);
    if (!commands.isEmpty()) {
      isProposalPending = true;
      Request.Id id = new Request.Id(Request.LEADER_CLIENT_ID, 0);
      raft.proposeEntry(
          OrderedState.encodeEntry(
              new OrderedState.Entry(
                  0, commands.stream().map(command -> new Request(id, 0, command)).toList())));
    }
  }

  private List<Command> planMetadataChanges(
      Map<String, BrokerReport> reports, VoterPlanner planner) {
    List<Command> commands = new ArrayList<>();
    registerBrokers(reports, commands);
    updateAbsentBrokers(reports, commands);
    updateVoters(planner, commands);
    updateSuspectedBrokers(reports, commands);
    raiseFaultTolerance(reports, planner, commands);
    return commands;
  }

  private void raiseFaultTolerance(
      Map<String, BrokerReport> reports, VoterPlanner voterPlanner, List<Command> commands) {
    BrokerMetadata metadata = context.state().getMetadata();
    List<String> voters = voterPlanner.members().voters();
    FaultTolerancePlanner planner = new FaultTolerancePlanner(metadata, voters, reports);
    if (metadata.mayLackSecondCopies() && planner.hasCopiedInput(1)) {
      commands.add(new Command.ConfirmRedundancy());
    }
    if (!metadata.hasHadThreeVoters() && metadata.hasThreeVoters()) {
      commands.add(new Command.RecordThirdVoter());
    }
    planner
        .planRaise(voterPlanner.completeAddresses().containsAll(voters))
        .ifPresent(commands::add);
  }

  /** Without a spare broker, no partition could move. */
  private void updateSuspectedBrokers(Map<String, BrokerReport> reports, List<Command> commands) {
    BrokerMetadata metadata = context.state().getMetadata();
    PeerTable peers = context.raft().getPeers();
    List<String> previous = context.state().listSuspectedAddresses();
    boolean hasSpareBroker =
        metadata.brokers().size() > metadata.faultTolerance().getReplicaCount();
    Predicate<String> isSilent =
        address ->
            !address.equals(context.address())
                && !peers.hasReportedWithin(address, SUSPICION_TIMEOUT_MILLIS)
                && (previous.contains(address)
                    || peers.findReport(address).isPresent()
                    || peers.getActiveMillis() >= FIRST_REPORT_TIMEOUT_MILLIS);
    Predicate<String> hasFailedDisk =
        address ->
            reports.get(address) instanceof BrokerReport report
                && !report.process().isJournalHealthy();
    List<String> suspected =
        metadata.brokers().stream()
            .map(Broker::address)
            .filter(address -> hasSpareBroker && isSilent.or(hasFailedDisk).test(address))
            .toList();
    if (!suspected.equals(previous)) {
      commands.add(new Command.SetSuspectedBrokers(suspected));
    }
  }

  private void changeMembers(VoterPlanner.Step step) {
    if (step.address().equals(context.address())) {
      context.raft().resignLeadership();
    } else {
      context.raft().changeMembers(step.address(), step.mode());
    }
  }

  private VoterPlanner createPlanner(Map<String, BrokerReport> reports) {
    Members members = context.raft().getMembers();
    Set<String> current = new HashSet<>(Set.of(context.address()));
    for (String address : reports.keySet()) {
      context
          .raft()
          .getPeers()
          .findReport(address)
          .filter(
              report ->
                  report.diskState() == PeerReport.DiskState.CURRENT
                      && report.hasCommitted()
                      && report.committedMembers().index() == members.index())
          .ifPresent(_ -> current.add(address));
    }
    Set<String> complete = new HashSet<>(current);
    complete.removeIf(
        address -> Objects.requireNonNull(reports.get(address)).completeIndex() < members.index());
    Set<String> writable = new HashSet<>(reports.keySet());
    writable.removeIf(
        address -> !Objects.requireNonNull(reports.get(address)).process().isJournalHealthy());
    Set<String> redundant = new HashSet<>(reports.keySet());
    redundant.removeIf(
        address ->
            Objects.requireNonNull(reports.get(address)).process().store().confirmedFaultTolerance()
                == 0);
    return new VoterPlanner(
        members,
        context.state().getMetadata().faultTolerance().getReplicaCount(),
        context.state().getMetadata().brokers(),
        context.state().listAbsentAddresses(),
        reports.keySet(),
        writable,
        current,
        complete,
        redundant);
  }

  private void acceptProcesses(Map<String, BrokerReport> reports, VoterPlanner planner) {
    List<Long> processIds = new ArrayList<>();
    for (Broker broker : planner.brokers()) {
      BrokerReport report = reports.get(broker.address());
      if (report != null
          && report.brokerId().equals(broker.id())
          && !reusesRemovedId(broker, report)
          && !planner.isVoteDue(broker.address())) {
        processIds.add(report.process().id());
      }
    }
    acceptedProcessIds = processIds;
  }

  /** A broker on a new disk has only the ID in common with the one that was removed. */
  private boolean reusesRemovedId(Broker known, BrokerReport report) {
    return known.state() == BrokerState.REMOVED
        && report.process().hasNewDisk()
        && !acceptedProcessIds.contains(report.process().id());
  }

  private void registerBrokers(Map<String, BrokerReport> reports, List<Command> commands) {
    reports.forEach(
        (address, report) -> {
          Broker known = context.state().getMetadata().findBroker(report.brokerId()).orElse(null);
          BrokerReport holder =
              known == null || known.address().equals(address)
                  ? null
                  : reports.get(known.address());
          if (holder != null && holder.brokerId().equals(report.brokerId())) {
            if (refusedAddresses.add(address)) {
              LOGGER.error(
                  "Ignoring the broker at {}: another running broker has id={}",
                  address,
                  report.brokerId());
            }
          } else if (known == null && !address.equals(context.address()) && !canGrow()) {
            if (refusedAddresses.add(address)) {
              LOGGER.error(
                  "The broker at {} cannot join until this broker is restarted with it in"
                      + " --bootstrap-servers",
                  address);
            }
          } else if (known == null
              || !known.address().equals(address)
              || !known.rack().equals(report.rack())) {
            if (known != null || canAddBroker(address, report, reports)) {
              commands.add(new Command.RegisterBroker(report.brokerId(), address, report.rack()));
            }
          } else if (reusesRemovedId(known, report) && canAddBroker(address, report, reports)) {
            commands.add(new Command.SetBrokerState(known.id(), BrokerState.ACTIVE));
          }
        });
  }

  /**
   * A new store first sees that it has no partition, which tells its empty disk from a lost one. It
   * replaces another ID at its address, which counts as the loss of that store's disk.
   */
  private boolean canAddBroker(
      String address, BrokerReport report, Map<String, BrokerReport> reports) {
    BrokerMetadata metadata = context.state().getMetadata();
    List<String> replacedIds =
        metadata.brokers().stream()
            .filter(broker -> broker.address().equals(address))
            .map(Broker::id)
            .toList();
    List<LiveBroker> liveBrokers = new ArrayList<>(BrokerReport.listLiveBrokers(reports.values()));
    replacedIds.forEach(id -> liveBrokers.add(new LiveBroker(id, StoreIntegrity.DAMAGED, true)));
    return metadata.brokers().isEmpty()
        || (report.process().store().integrity() == StoreIntegrity.CURRENT
            && metadata.listStoreSets().stream()
                .filter(stores -> replacedIds.stream().anyMatch(stores::hasStore))
                .noneMatch(new StoreOutage(metadata, liveBrokers)::mayHideEntries));
  }

  /** On an empty or old disk, the first broker knows of later ones only from its options. */
  private boolean canGrow() {
    return listsOtherBrokers || context.state().getMetadata().brokers().size() > 1;
  }

  private void measureSilence(long elapsedMillis) {
    Map<String, BrokerReport> reports = liveReportSupplier.get();
    Set<String> live = new HashSet<>(reports.keySet());
    reports.values().forEach(report -> live.addAll(report.liveAddresses()));
    Set<String> silent = new TreeSet<>(context.raft().getMembers().voters());
    context.state().getMetadata().brokers().forEach(broker -> silent.add(broker.address()));
    silent.removeAll(live);
    silenceMillis.keySet().retainAll(silent);
    silent.forEach(address -> silenceMillis.merge(address, elapsedMillis, Long::sum));
  }

  /** Uses the other brokers' measurements too, since this one may have restarted. */
  private void updateAbsentBrokers(Map<String, BrokerReport> reports, List<Command> commands) {
    measureSilence(0);
    List<String> previous = context.state().listAbsentAddresses();
    Set<String> expired = new HashSet<>(previous);
    reports.values().stream()
        .flatMap(report -> report.process().silences().stream())
        .filter(silence -> silence.durationMillis() >= ABSENCE_TIMEOUT_MILLIS)
        .forEach(silence -> expired.add(silence.address()));
    List<String> absent =
        Stream.concat(
                silenceMillis.keySet().stream().filter(expired::contains),
                listFailedBrokers(reports, previous).stream())
            .toList();
    if (!absent.equals(previous)) {
      LOGGER.warn(
          "The brokers that have been silent or unable to write for 2 minutes are now {}", absent);
      commands.add(new Command.SetAbsentBrokers(absent));
    }
  }

  /**
   * Returns the live brokers whose journal has long failed. Without enough others to replace it,
   * such a broker keeps its vote and its partitions, which count again as soon as its disk works.
   */
  private List<String> listFailedBrokers(Map<String, BrokerReport> reports, List<String> absent) {
    BrokerMetadata metadata = context.state().getMetadata();
    long writableCount =
        metadata.brokers().stream()
            .filter(broker -> broker.state() == BrokerState.ACTIVE)
            .map(broker -> reports.get(broker.address()))
            .filter(report -> report != null && report.process().isJournalHealthy())
            .count();
    boolean hasSuccessor = writableCount >= metadata.faultTolerance().getReplicaCount();
    List<String> failed = new ArrayList<>();
    reports.forEach(
        (address, report) -> {
          if (!report.process().isJournalHealthy()
              && (absent.contains(address)
                  || (hasSuccessor
                      && report.process().journalFailureMillis() >= ABSENCE_TIMEOUT_MILLIS))) {
            failed.add(address);
          }
        });
    return failed;
  }

  /** A former voter still counts as one until the present voters have copied all its blobs. */
  private static void updateVoters(VoterPlanner planner, List<Command> commands) {
    List<String> voters = planner.members().voters();
    boolean isCopied = planner.completeAddresses().containsAll(voters);
    boolean isReplaced = isCopied && voters.size() == planner.targetVoterCount();
    List<Broker> expected =
        planner.brokers().stream()
            .filter(
                broker ->
                    voters.contains(broker.address())
                        || (broker.isVoter()
                            && switch (broker.state()) {
                              case ACTIVE -> !isCopied;
                              case DRAINING -> !isReplaced;
                              case REMOVED -> false;
                            }))
            .toList();
    if (!expected.equals(planner.brokers().stream().filter(Broker::isVoter).toList())) {
      commands.add(new Command.SetVoters(expected.stream().map(Broker::address).toList()));
    }
  }

  private void releaseChunks(
      Map<String, BrokerReport> reports, List<String> voters, List<Command> commands) {
    for (BlobId chunk : context.state().getUnreleasedChunks().keySet()) {
      long copyCount =
          voters.stream()
              .map(reports::get)
              .filter(report -> report != null && report.syncedChunks().contains(chunk))
              .count();
      if (copyCount > voters.size() / 2) {
        commands.add(new Command.ReleaseChunk(chunk));
      }
    }
  }
}
