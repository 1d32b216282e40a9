package dev.ridethrough.core.control;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Watches a few members, reports those that fail, and answers its own watchers. A node that is not
 * a member reports nothing, and probes its future watchers instead.
 */
final class FailureDetector implements Agent, Transport.Handler {
  static final long HEARTBEAT_INTERVAL_MILLIS = 400;

  /**
   * From this size on, probes and the heartbeats of unsuspected workers are half as frequent. They
   * would otherwise cost a worker several times as much CPU as its share of the input.
   */
  private static final int LARGE_FLEET_WORKER_COUNT = 200;

  private static final long REPORT_RETRY_MILLIS = 100;

  /** Standbys hedge for a silent worker, so its eviction can wait until a pause is unlikely. */
  static final long WORKER_TIMEOUT_MILLIS = 4_000;

  /** Nothing hedges for a gateway's Kafka sources and sinks, and moving them is cheap. */
  private static final long GATEWAY_TIMEOUT_MILLIS = 2_000;

  /**
   * A step adds at most this and the idle wait to the running time, so that a pause is nobody
   * else's silence.
   */
  private static final long MAX_STEP_MILLIS = 30;

  /** Two steps above this duration within {@link #SLOW_STEP_EXPIRY_MILLIS} raise the timeout. */
  private static final long SLOW_STEP_MILLIS = 2_000;

  private static final long SLOW_STEP_EXPIRY_MILLIS = 15_000;
  private static final long MAX_SLOW_STEP_TIMEOUT_MILLIS = 60_000;

  /** Less than the timeout, because the workers of an outage do not all stop at the same time. */
  private static final long OUTAGE_SILENCE_MILLIS = 2_000;

  /** The time that the other workers get to return after the first. */
  private static final long OUTAGE_GRACE_MILLIS = 15_000;

  /** A watch, and the append of its report or refutation. */
  private record Entry(Watch watch, RetryingCall append) {}

  private final NodeEnvironment environment;
  private final ControlClient client;
  private final PeerMonitor peerMonitor;
  private List<Entry> entries = List.of();
  private long minTimeoutMillis;
  private long slowStepTimeoutMillis;
  private long slowStepExpiryMillis = Long.MIN_VALUE;
  private long overdueMillis;
  private long idleIntervalMillis = IDLE_INTERVAL_MILLIS;
  private boolean member;
  private long membershipVersion;
  private long lastStepMillis;
  private long runningMillis;
  private long workerOutageEndMillis;
  private long nextHeartbeatMillis = Long.MIN_VALUE / 2;

  /** The state machine's offset when the input stalled, or Long.MAX_VALUE. */
  private long stallOffset = Long.MAX_VALUE;

  FailureDetector(NodeEnvironment environment, ControlClient client) {
    this.environment = environment;
    this.client = client;
    lastStepMillis = environment.clock().getMonotonicMillis();
    peerMonitor =
        new PeerMonitor(
            environment.identity(), address -> sendHeartbeat(address, encodeHeartbeat(false)));
    environment.transport().setHandler(Transport.Channel.HEARTBEAT, this);
  }

  PeerMonitor getPeerMonitor() {
    return peerMonitor;
  }

  /** Returns the wait before the next step, which is short while a peer is silent. */
  long limitIdleInterval(long maxIntervalMillis) {
    idleIntervalMillis =
        peerMonitor.isAnyPeerSilent()
            ? IDLE_INTERVAL_MILLIS
            : Math.clamp(nextHeartbeatMillis - lastStepMillis, 1, maxIntervalMillis);
    return idleIntervalMillis;
  }

  void setOverdueMillis(long durationMillis) {
    overdueMillis = durationMillis;
  }

  void setMinTimeoutMillis(long minTimeoutMillis) {
    this.minTimeoutMillis = minTimeoutMillis;
  }

  void setInputStalled(boolean isStalled) {
    stallOffset = isStalled ? Math.min(stallOffset, client.getNextOffset()) : Long.MAX_VALUE;
  }

  boolean isInputStalled() {
    return stallOffset != Long.MAX_VALUE;
  }

  /** Returns whether a probed member has responded, in another rack if one is probed. */
  boolean hasReachedWatcher() {
    String rack = environment.identity().rack();
    List<Watch> watches = entries.stream().map(Entry::watch).toList();
    List<Watch> remoteWatches =
        watches.stream()
            .filter(watch -> !watch.getTarget().identity().rack().equals(rack))
            .toList();
    return (remoteWatches.isEmpty() ? watches : remoteWatches)
        .stream().anyMatch(Watch::hasResponse);
  }

  @Override
  public int doWork() {
    long nowMillis = environment.clock().getMonotonicMillis();
    long elapsedMillis = Math.min(nowMillis - lastStepMillis, idleIntervalMillis + MAX_STEP_MILLIS);
    runningMillis += elapsedMillis;
    if (elapsedMillis > 0 && !environment.log().isAvailable(Topics.CONTROL.topic())) {
      entries.forEach(entry -> entry.watch().recordLogOutage(elapsedMillis));
    }
    updateSlowStepTimeout(nowMillis);
    peerMonitor.recordStepInterval(nowMillis - lastStepMillis);
    lastStepMillis = nowMillis;
    if (client.isReady() && membershipVersion != client.getState().getMembershipVersion()) {
      updateWatches();
    }
    peerMonitor.sendProbes(runningMillis, nowMillis);
    if (nowMillis >= nextHeartbeatMillis) {
      nextHeartbeatMillis = Clock.alignDeadline(nowMillis, HEARTBEAT_INTERVAL_MILLIS);
      byte[] request = encodeHeartbeat(false);
      boolean skipsHeartbeats =
          isLargeFleet() && nextHeartbeatMillis % (2 * HEARTBEAT_INTERVAL_MILLIS) == 0;
      for (Entry entry : entries) {
        NodeState target = entry.watch().getTarget();
        boolean isSkipped =
            skipsHeartbeats
                && target.identity().role() == NodeIdentity.Role.WORKER
                && target.reporters().isEmpty();
        if (!isSkipped && !peerMonitor.hasJustProbed(target.identity())) {
          sendHeartbeat(getAddress(entry), request);
        }
      }
    }
    return member ? appendReports() : 0;
  }

  @Override
  public void handleMessage(String senderAddress, byte[] message) {
    Heartbeat heartbeat = Heartbeat.decodeHeartbeat(message);
    if (!heartbeat.response()) {
      sendHeartbeat(senderAddress, encodeHeartbeat(true));
      return;
    }
    peerMonitor.handleResponse(senderAddress, heartbeat);
    for (Entry entry : entries) {
      if (getAddress(entry).equals(senderAddress)) {
        entry.watch().handleResponse(heartbeat, client.getNextOffset(), runningMillis);
      }
    }
  }

  /** Heartbeats are most of an idle worker's messages, and only timers read what they change. */
  @Override
  public boolean requiresStep() {
    return false;
  }

  @Override
  public void handleDisconnect(String address) {
    peerMonitor.handleDisconnect(address);
    for (Entry entry : entries) {
      if (getAddress(entry).equals(address)) {
        entry.watch().handleDisconnect();
      }
    }
  }

  /**
   * Requests twice the step duration while steps are repeatedly slow. Otherwise each step ends in
   * an eviction, and a job that has only such workers never completes a recovery.
   */
  private void updateSlowStepTimeout(long nowMillis) {
    long stepMillis = nowMillis - lastStepMillis;
    if (lastStepMillis >= slowStepExpiryMillis) {
      slowStepTimeoutMillis = 0;
    } else if (stepMillis > SLOW_STEP_MILLIS) {
      slowStepTimeoutMillis =
          Math.clamp(2 * stepMillis, slowStepTimeoutMillis, MAX_SLOW_STEP_TIMEOUT_MILLIS);
    }
    if (stepMillis > SLOW_STEP_MILLIS) {
      slowStepExpiryMillis = nowMillis + SLOW_STEP_EXPIRY_MILLIS;
    }
  }

  private boolean isLargeFleet() {
    return client.getState().getWorkerCount() >= LARGE_FLEET_WORKER_COUNT;
  }

  private void updateWatches() {
    peerMonitor.setIntervalFactor(
        isLargeFleet() && environment.identity().role() == NodeIdentity.Role.WORKER ? 2 : 1);
    ClusterState state = client.getState();
    NodeIdentity identity = environment.identity();
    WatchRing ring = state.getMembership().getRing();
    membershipVersion = state.getMembershipVersion();
    if (member != state.isMember(identity)) {
      member = !member;
      entries = List.of();
    }
    List<Entry> newEntries = new ArrayList<>();
    for (NodeIdentity node : member ? ring.listTargets(identity) : ring.listWatchers(identity)) {
      NodeState target = Objects.requireNonNull(state.getMembership().findMember(node));
      Entry entry = findOrCreateEntry(target);
      entry.watch().updateTarget(target, runningMillis);
      newEntries.add(entry);
    }
    entries = newEntries;
  }

  private Entry findOrCreateEntry(NodeState target) {
    for (Entry entry : entries) {
      if (entry.watch().getTarget().sinceOffset() == target.sinceOffset()) {
        return entry;
      }
    }
    return new Entry(
        new Watch(
            environment.identity(),
            target,
            client.getState().getMembershipAgeMillis(target),
            runningMillis),
        new RetryingCall(environment.clock(), REPORT_RETRY_MILLIS));
  }

  private int appendReports() {
    if (isWorkerOutage()) {
      workerOutageEndMillis = runningMillis + OUTAGE_GRACE_MILLIS;
    }
    int appendCount = 0;
    for (Entry entry : entries) {
      ControlRecord record =
          entry.append().isDue() && !isReportWithheld(entry.watch())
              ? entry
                  .watch()
                  .pollRecord(
                      client.getNextOffset(), peerMonitor.hasResumedRecently(), runningMillis)
              : null;
      if (record != null) {
        client.appendRecord(record, entry.append().startAttempt(_ -> {}));
        appendCount++;
      }
    }
    return appendCount;
  }

  /**
   * Returns whether this is a gateway of a large fleet, and all workers that it watches are silent.
   * Its evictions would give their partitions to workers that are probably paused as well. Those
   * would then replay twice as much as the others, and the returning workers lose their state.
   */
  boolean isWorkerOutage() {
    return environment.identity().role() == NodeIdentity.Role.GATEWAY
        && isLargeFleet()
        && entries.stream().map(Entry::watch).anyMatch(FailureDetector::watchesWorker)
        && entries.stream()
            .map(Entry::watch)
            .filter(FailureDetector::watchesWorker)
            .allMatch(watch -> watch.getSilenceMillis(runningMillis) >= OUTAGE_SILENCE_MILLIS);
  }

  /** Leaves a report to the workers among the target's watchers, in case any of them runs. */
  private boolean isReportWithheld(Watch watch) {
    return runningMillis < workerOutageEndMillis
        && watchesWorker(watch)
        && watch.isFailing(peerMonitor.hasResumedRecently(), runningMillis)
        && client
            .getState()
            .getMembership()
            .getRing()
            .listWatchers(watch.getTarget().identity())
            .stream()
            .anyMatch(watcher -> watcher.role() == NodeIdentity.Role.WORKER);
  }

  private static boolean watchesWorker(Watch watch) {
    return watch.getTarget().identity().role() == NodeIdentity.Role.WORKER;
  }

  private byte[] encodeHeartbeat(boolean response) {
    long timeoutMillis =
        Math.max(
            Math.max(minTimeoutMillis, slowStepTimeoutMillis),
            environment.identity().role() == NodeIdentity.Role.WORKER
                ? WORKER_TIMEOUT_MILLIS
                : GATEWAY_TIMEOUT_MILLIS);
    long incarnation = environment.identity().incarnation();
    long appliedOffset = Math.min(stallOffset, client.getNextOffset());
    return new Heartbeat(response, incarnation, appliedOffset, timeoutMillis, overdueMillis)
        .encodeHeartbeat();
  }

  private void sendHeartbeat(String address, byte[] message) {
    environment.transport().sendMessage(address, Transport.Channel.HEARTBEAT, message);
  }

  private static String getAddress(Entry entry) {
    return entry.watch().getTarget().identity().address();
  }
}
