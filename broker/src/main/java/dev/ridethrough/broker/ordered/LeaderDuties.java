package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.Broker;
import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.raft.Members;
import dev.ridethrough.broker.raft.PeerReport;
import dev.ridethrough.broker.raft.RaftReplica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes, on the leader, what follows from the brokers' reports and from the passage of time. */
final class LeaderDuties {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderDuties.class);
  private static final long INTERVAL_MILLIS = 100;
  private static final long EPOCH_MILLIS = 30_000;

  /** A broker from which no other has heard for this long is replaced. A reboot takes less. */
  private static final long ABSENCE_TIMEOUT_MILLIS = 120_000;

  private final ServerContext context;
  private final RandomGenerator random;
  private final Supplier<Map<String, BrokerReport>> liveReportSupplier;
  private final Map<String, Long> contactMillis = new HashMap<>();
  private final Set<String> refusedAddresses = new HashSet<>();
  private int term;
  private boolean isWarm;
  private boolean isProposalPending;
  private long runMillis;
  private long epochEndMillis;

  /** {@code liveReportSupplier} returns the reports by address, this broker's own included. */
  LeaderDuties(
      ServerContext context,
      RandomGenerator random,
      Supplier<Map<String, BrokerReport>> liveReportSupplier) {
    this.context = context;
    this.random = random;
    this.liveReportSupplier = liveReportSupplier;
  }

  void handleOwnCommit() {
    isProposalPending = false;
  }

  void runDuties() {
    RaftReplica raft = context.raft();
    long nowMillis = raft.getPeers().getActiveMillis();
    if (!isWarm && context.state().getClusterId() != 0) {
      // A dry run links this code, which otherwise delays a new leader's first commit.
      isWarm = true;
      Map<String, BrokerReport> reports = liveReportSupplier.get();
      VoterPlanner planner = createPlanner(reports);
      planMetadataChanges(reports, planner, nowMillis);
      planner.planStep();
    }
    if (nowMillis < runMillis || !raft.canPropose()) {
      return;
    }
    runMillis = nowMillis + INTERVAL_MILLIS;
    if (term != raft.getTerm()) {
      term = raft.getTerm();
      isProposalPending = false;
      epochEndMillis = nowMillis + EPOCH_MILLIS;
      contactMillis.clear();
    }
    if (isProposalPending || raft.isChangingMembers()) {
      return;
    }
    Map<String, BrokerReport> reports = liveReportSupplier.get();
    VoterPlanner planner = createPlanner(reports);
    List<Command> commands = planMetadataChanges(reports, planner, nowMillis);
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
      commands.add(new Command.AdvanceEpoch(context.state().getEpoch() + 1));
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
      Map<String, BrokerReport> reports, VoterPlanner planner, long nowMillis) {
    List<Command> commands = new ArrayList<>();
    registerBrokers(reports, commands);
    updateAbsentBrokers(reports, nowMillis, commands);
    updateVoters(planner, commands);
    return commands;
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
    return new VoterPlanner(
        members,
        context.state().getMetadata().brokers(),
        context.state().listAbsentAddresses(),
        reports.keySet(),
        current,
        complete);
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
          } else if (known == null
              || !known.address().equals(address)
              || !known.rack().equals(report.rack())) {
            commands.add(new Command.RegisterBroker(report.brokerId(), address, report.rack()));
          }
        });
  }

  private void updateAbsentBrokers(
      Map<String, BrokerReport> reports, long nowMillis, List<Command> commands) {
    Set<String> live = new HashSet<>(reports.keySet());
    reports.values().forEach(report -> live.addAll(report.liveAddresses()));
    live.forEach(address -> contactMillis.put(address, nowMillis));
    Set<String> silent = new TreeSet<>(context.raft().getMembers().voters());
    context.state().getMetadata().brokers().forEach(broker -> silent.add(broker.address()));
    silent.removeAll(live);
    List<String> previous = context.state().listAbsentAddresses();
    List<String> absent =
        silent.stream()
            .filter(
                address ->
                    previous.contains(address)
                        || nowMillis - contactMillis.computeIfAbsent(address, _ -> nowMillis)
                            >= ABSENCE_TIMEOUT_MILLIS)
            .toList();
    if (!absent.equals(previous)) {
      LOGGER.warn("The brokers that have been silent for 2 minutes are now {}", absent);
      commands.add(new Command.SetAbsentBrokers(absent));
    }
  }

  /** A former voter still counts as one until the present voters have copied all its blobs. */
  private static void updateVoters(VoterPlanner planner, List<Command> commands) {
    List<String> voters = planner.members().voters();
    boolean isCopied =
        voters.size() == Members.MAX_VOTER_COUNT && planner.completeAddresses().containsAll(voters);
    List<Broker> expected =
        planner.brokers().stream()
            .filter(
                broker ->
                    voters.contains(broker.address())
                        || (broker.isVoter()
                            && broker.state() == BrokerState.DRAINING
                            && !isCopied))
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
