package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.PeerReport;
import dev.ridethrough.broker.raft.RaftReplica;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.DiskQueue;
import dev.ridethrough.core.node.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's part in the ordered topics and the metadata. Every broker runs one, on an event loop
 * of its own; the leader decides which of them vote. See the package comment.
 */
public final class OrderedServer implements Agent {
  /**
   * The settings of one broker.
   *
   * @param bootstrapAddresses other brokers to contact; the first three found a new cluster
   * @param trustsDisk starts without the other voters' confirmation that the disk is current. That
   *     recovers a cluster which has lost two voters for good, but can lose acknowledged records,
   *     so it is off by default. See {@code journal/voter-recovery.md}.
   * @param faultTolerance the cluster is raised to it, and this broker is ready only then
   */
  public record Config(
      String id,
      String address,
      String rack,
      List<String> bootstrapAddresses,
      boolean trustsDisk,
      int faultTolerance) {}

  /**
   * Where the server stores its files. Separate queues keep large writes from delaying commits.
   *
   * @param witness a directory in volatile memory, which must survive neither a reboot nor a
   *     restore of the disk. With it, a voter whose process crashed needs no confirmation.
   * @param storeSummary is called on the server's event loop
   */
  public record Storage(
      DiskQueue journal,
      DiskQueue blobs,
      @Nullable Disk witness,
      Supplier<StoreSummary> storeSummary) {}

  /**
   * The state of a server.
   *
   * @param isReady whether it knows a leader, is registered at its address, has stored the
   *     cluster's ID, can write its journal, and votes if it is due to. A voter must also have
   *     caught up with the leader's log, and have copied its blobs.
   * @param toleratedRackLossCount how many more racks the brokers can lose at present
   */
  public record ServerStatus(
      boolean isVoter,
      boolean isLeader,
      boolean isReady,
      int term,
      long commitIndex,
      int missingBlobCount,
      long repairedBlobCount,
      int toleratedRackLossCount) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(OrderedServer.class);

  /** After a longer pause, a broker needs this long to learn whether it still has its vote. */
  private static final long PAUSE_MILLIS = 2_000;

  private static final long HEALTH_CHECK_INTERVAL_MILLIS = 200;
  private static final long MISSING_RACKS_TIMEOUT_MILLIS = 10_000;

  private final Config config;
  private final Clock clock;
  private final MessageLink link;
  private final ServerContext context;
  private final OrderedState state;
  private final RaftReplica raft;
  private final MedianClock appendClock;
  private final BlobStore blobs;
  private final BlobRepair repair;
  private final FetchService fetches;
  private final StatusService statuses;
  private final RequestRouter router;
  private final LeaderMaintenance maintenance;
  private final ClientFilter clientFilter;
  private final Supplier<StoreSummary> storeSummary;
  private final long processId;
  private final Map<String, BrokerReport> peerReports = new HashMap<>();

  /** The log index whose blobs a voter must have copied before it is ready. */
  private long readyIndex = Long.MAX_VALUE;

  private long stepMillis;
  private long staleUntilMillis = Long.MIN_VALUE;
  private long healthCheckMillis = Long.MIN_VALUE;

  /** The active time at which the journal was last healthy. */
  private long healthyJournalMillis;

  private boolean wasReady;
  private boolean hasLoggedMissingRacks;
  private boolean wasAccepted;
  private boolean hasLoggedDuplicateId;
  private volatile long confirmedClusterId;

  public OrderedServer(
      Config config, Clock clock, RandomGenerator random, Transport transport, Storage storage) {
    this.config = config;
    this.clock = clock;
    storeSummary = storage.storeSummary();
    stepMillis = clock.getMonotonicMillis();
    processId = random.nextLong();
    link = new MessageLink(transport, this::createOrigin);
    state = new OrderedState(new StateListener());
    appendClock = new MedianClock(clock, new ClockWitness(storage.witness()), config.rack());
    RaftReplica.Config raftConfig =
        new RaftReplica.Config(
            config.address(),
            config.bootstrapAddresses(),
            storage.journal(),
            storage.witness(),
            config.trustsDisk());
    raft = new RaftReplica(raftConfig, clock, random, transport, state, new ReportExchange());
    context = new ServerContext(config.address(), clock, link, raft, state);
    blobs = new BlobStore(storage.blobs(), this::recheckFetches);
    repair = new BlobRepair(context, blobs);
    fetches = new FetchService(context, blobs, repair);
    statuses = new StatusService(context, this::collectLiveReports);
    router = new RequestRouter(context, () -> statuses.createStatus(0));
    maintenance =
        new LeaderMaintenance(
            context, random, config.bootstrapAddresses().size() > 1, this::collectLiveReports);
    clientFilter = new ClientFilter(context, statuses, this::handleMessage);
    link.setHandler(Transport.Channel.ORDERED, clientFilter, _ -> {});
    link.setHandler(Transport.Channel.ORDERED_BULK, clientFilter, _ -> {});
  }

  @Override
  public int doWork() {
    long nowMillis = clock.getMonotonicMillis();
    if (nowMillis - stepMillis > PAUSE_MILLIS) {
      staleUntilMillis = nowMillis + PAUSE_MILLIS;
    }
    stepMillis = nowMillis;
    raft.checkTimers(nowMillis);
    if (raft.isJournalHealthy()) {
      healthyJournalMillis = raft.getPeers().getActiveMillis();
    }
    confirmedClusterId = raft.hasKnownLeader() ? raft.getConfirmedClusterId() : 0;
    maintenance.runMaintenance();
    wasAccepted = wasAccepted || isAccepted();
    clientFilter.releaseMessages(nowMillis);
    router.routeRequests(nowMillis, appendClock, maintenance.getProposedEpoch());
    raft.writeJournal();
    int remainingCount = fetches.answerFetches(nowMillis);
    repair.repairBlobs(nowMillis, tryRetire());
    statuses.pushChanges(nowMillis);
    readyIndex =
        isVoter() && nowMillis >= staleUntilMillis
            ? Math.min(readyIndex, raft.findLeaderIndex().orElse(Long.MAX_VALUE))
            : Long.MAX_VALUE;
    if (nowMillis >= healthCheckMillis) {
      healthCheckMillis = nowMillis + HEALTH_CHECK_INTERVAL_MILLIS;
      wasReady = isReady();
      statuses.updateRedundancy();
      new LeaderHealth(context, router, collectLiveReports()).resignIfObstructing();
      logMissingRacks();
    }
    return remainingCount;
  }

  @Override
  public long getIdleIntervalMillis() {
    return fetches.hasDeferredPass()
        ? Math.min(IDLE_INTERVAL_MILLIS, raft.getIdleIntervalMillis())
        : raft.getIdleIntervalMillis();
  }

  private void logMissingRacks() {
    if (!hasLoggedMissingRacks
        && statuses.getRedundancy().faultTolerance().target() < config.faultTolerance()
        && raft.getPeers().getActiveMillis() >= MISSING_RACKS_TIMEOUT_MILLIS
        && findLeaderAddress().isPresent()) {
      hasLoggedMissingRacks = true;
      LOGGER.warn(
          "This broker is not ready until active brokers run in {} racks, which fault-tolerance={}"
              + " requires",
          FaultTolerance.countReplicas(config.faultTolerance()),
          config.faultTolerance());
    }
  }

  private Optional<String> findRegisteredAddress() {
    return state.getMetadata().findBroker(config.id()).map(BrokerMetadata.Broker::address);
  }

  private void logDuplicateId(String peerAddress, BrokerReport report) {
    if (!hasLoggedDuplicateId
        && report.brokerId().equals(config.id())
        && !peerAddress.equals(config.address())) {
      hasLoggedDuplicateId = true;
      LOGGER.error(
          "The broker at {} also has id={}, so only one of the two stores input and is ready; give"
              + " each its own --id",
          peerAddress,
          config.id());
    }
  }

  /** Returns whether this broker has no vote, is due none, and the voters hold all its blobs. */
  private boolean tryRetire() {
    if (isVoter() || !isAccepted()) {
      return false;
    }
    String leaderAddress = raft.findLeaderAddress().orElseThrow();
    PeerReport report = raft.getPeers().findReport(leaderAddress).orElse(null);
    BrokerReport attachment = peerReports.get(leaderAddress);
    return report != null
        && attachment != null
        && attachment.process().completeMembersIndex() == report.committedMembers().index()
        && raft.tryRetire(report);
  }

  private boolean isVoter() {
    return raft.getMembers().voters().contains(config.address());
  }

  /** Returns whether the leader has registered this process, and plans to give it no vote. */
  private boolean isAccepted() {
    if (raft.isLeader()) {
      return true;
    }
    return raft.findLeaderAddress()
        .map(peerReports::get)
        .filter(report -> report.process().acceptedIds().contains(processId))
        .isPresent();
  }

  /**
   * Returns the ID of the disk's cluster, or 0 until this broker has known a leader with its
   * history. Callable from any thread.
   */
  public long getConfirmedClusterId() {
    return confirmedClusterId;
  }

  /** Only a response to a message that passed the {@link ClientFilter} has a position. */
  private Optional<MessageLink.Origin> createOrigin(Message message) {
    HistoryPosition position =
        switch (message) {
          case Message.Reply _, Message.Records _, Message.Status _ ->
              state
                  .getHistory()
                  .getPosition(Math.max(state.getEntryIndex(), raft.getCommitIndex()));
          default -> HistoryPosition.START;
        };
    return Optional.of(new MessageLink.Origin(raft.getConfirmedClusterId(), position));
  }

  private boolean isReady() {
    return findLeaderAddress().isPresent()
        && stepMillis >= staleUntilMillis
        && clock.getMonotonicMillis() - stepMillis <= PAUSE_MILLIS
        && raft.isClusterIdStored()
        && raft.isJournalHealthy()
        && !appendClock.isUnconfirmed()
        && (isVoter()
            ? raft.isCurrent()
                && findRegisteredAddress().filter(config.address()::equals).isPresent()
                && state.getClusterId() != 0
                && repair.getCompleteIndex() >= readyIndex
                && !repair.isLagging()
            : isAccepted());
  }

  /** Must be called on the server's event loop. */
  public ServerStatus getStatus() {
    return new ServerStatus(
        isVoter(),
        raft.isLeader(),
        isReady() && hasRequestedFaultTolerance(),
        raft.getTerm(),
        raft.getCommitIndex(),
        repair.getMissingCount(),
        repair.getRepairedCount(),
        statuses.getRedundancy().toleratedRackLossCount());
  }

  private boolean hasRequestedFaultTolerance() {
    return statuses.getRedundancy().faultTolerance().confirmed() >= config.faultTolerance();
  }

  Optional<String> findLeaderAddress() {
    return raft.findLeaderAddress();
  }

  PeerReport.DiskState getDiskState() {
    return raft.getDiskState();
  }

  private void recheckFetches() {
    fetches.handleNewContent();
  }

  private void handleMessage(String address, Message message) {
    switch (message) {
      case Message.Submit submit -> router.handleRequest(submit, address);
      case Message.Forward forward -> router.handleRequest(forward.submit(), null);
      case Message.Fetch fetch -> fetches.handleFetch(address, fetch);
      case Message.StatusRequest request -> {
        appendClock.recordClientTime(address, request);
        statuses.handleRequest(address, request.metadataVersion());
      }
      case Message.StorePayload payload -> storePayload(address, payload.id(), payload.content());
      case Message.BlobRequest request -> repair.handleRequest(address, request.id());
      case Message.BlobCopy copy -> repair.handleCopy(address, copy.id(), copy.content());
      case Message.HistoryQuery(HistoryPosition position) ->
          link.sendMessage(
              address,
              new Message.HistoryAnswer(
                  position,
                  position.index() <= raft.getCommitIndex()
                      && state.getHistory().getPosition(position.index()).equals(position)));
      case Message.Response _ -> {}
    }
  }

  private void storePayload(String address, BlobId id, byte[] content) {
    if (raft.getMembers().hasMember(config.address()) && id.matchesContent(content)) {
      blobs.writeBlob(id, content, () -> link.sendMessage(address, new Message.PayloadSynced(id)));
      blobs.cacheContent(id, content);
    }
  }

  private BrokerReport createReport() {
    return new BrokerReport(
        config.id(),
        config.rack(),
        clock.getEpochMillis(),
        clock.getEpochMillis() - clock.getMonotonicMillis(),
        blobs.getUsableBytes(),
        repair.getCompleteIndex(),
        statuses.getRedundancy(),
        state.getUnreleasedChunks().keySet().stream().filter(blobs::isSynced).toList(),
        raft.getPeers().listLiveAddresses(),
        new BrokerReport.ProcessState(
            processId,
            raft.hasNewDisk() && !wasAccepted,
            raft.isJournalHealthy(),
            raft.getPeers().getActiveMillis() - healthyJournalMillis,
            wasReady,
            storeSummary.get(),
            config.faultTolerance(),
            maintenance.listAcceptedProcessIds(),
            maintenance.listSilences(),
            appendClock.findAgreedEpochMillis(),
            appendClock.findRestoredEpochMillis(),
            router.findOverdueRequest(),
            maintenance.getCompleteMembersIndex()));
  }

  private Map<String, BrokerReport> collectLiveReports() {
    BrokerReport own = createReport();
    Map<String, BrokerReport> reports = new TreeMap<>(peerReports);
    reports.keySet().retainAll(own.liveAddresses());
    reports.put(config.address(), own);
    return reports;
  }

  private final class ReportExchange implements RaftReplica.Attachments {
    @Override
    public byte[] createAttachment() {
      return BrokerReport.CODEC.encodeValue(createReport());
    }

    @Override
    public void handleAttachment(String address, byte[] attachment) {
      BrokerReport report = BrokerReport.CODEC.decodeValue(attachment);
      peerReports.put(address, report);
      logDuplicateId(address, report);
      appendClock.recordPeerTime(address, report, raft.getMembers().voters());
    }
  }

  private final class StateListener implements OrderedState.Listener {
    @Override
    public void handleOutcome(Request request, Outcome outcome) {
      router.handleOutcome(request, outcome);
      if (request.command() instanceof Command.TopicCommand command) {
        fetches.markChanged(command.topic());
      } else if (request.id().clientId() == Request.LEADER_CLIENT_ID) {
        maintenance.handleOwnCommit();
      }
    }

    @Override
    public void handleRestore() {
      fetches.markAllChanged();
    }
  }
}
