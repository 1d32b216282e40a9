package dev.ridethrough.core.control;

import dev.ridethrough.core.control.NodeState.Status;
import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one worker or gateway in the cluster: it joins, watches others, rejoins and drains. */
public final class ClusterMember implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMember.class);
  private static final long RETRY_DELAY_MILLIS = 200;
  private static final long TICK_INTERVAL_MILLIS = 1_000;
  private static final long REBALANCE_TICK_INTERVAL_MILLIS = 300;

  /** The extra wait for each ring position, so that normally only the first member ticks. */
  private static final long TICK_STAGGER_MILLIS = 250;

  /** Without a tick for this long, the remaining members are assumed to be dead. */
  private static final long TICK_TIMEOUT_MILLIS = 3_000;

  private final NodeEnvironment environment;
  private final NodeIdentity identity;
  private final ControlClient client;
  private final FailureDetector detector;
  private final RetryingCall membershipAppend;
  private final RetryingCall tickAppend;
  private long membershipVersion;
  private @Nullable NodeState ownState;
  private int ringPosition;
  private boolean hasJoined;
  private boolean draining;
  private long lastTickOffset;
  private long lastTickMillis;
  private boolean hasResumed;

  /** The end of the latest long pause, after which a tick would be due on all members at once. */
  private long resumeMillis = Long.MIN_VALUE;

  public ClusterMember(NodeEnvironment environment) {
    this.environment = environment;
    identity = environment.identity();
    client = new ControlClient(environment);
    detector = new FailureDetector(environment, client);
    membershipAppend = new RetryingCall(environment.clock(), RETRY_DELAY_MILLIS);
    tickAppend = new RetryingCall(environment.clock(), RETRY_DELAY_MILLIS);
    lastTickMillis = environment.clock().getMonotonicMillis();
  }

  /** Returns the client, which this agent drives. */
  public ControlClient getControlClient() {
    return client;
  }

  public PeerMonitor getPeerMonitor() {
    return detector.getPeerMonitor();
  }

  /**
   * Returns how long the event loop may wait after this step, at most {@code maxIntervalMillis}.
   */
  public long limitIdleInterval(long maxIntervalMillis) {
    return detector.limitIdleInterval(maxIntervalMillis);
  }

  /** Sets what peers get from {@link PeerMonitor#getOverdueMillis}. */
  public void setOverdueMillis(long durationMillis) {
    detector.setOverdueMillis(durationMillis);
  }

  /** Returns whether this process is a member, as far as it has applied the control topic. */
  public boolean isReady() {
    return ownState != null;
  }

  /**
   * Asks the watchers to tolerate at least this much silence. Above 60 s, they also ignore closed
   * connections.
   */
  public void setMinFailureTimeoutMillis(long timeoutMillis) {
    detector.setMinTimeoutMillis(timeoutMillis);
  }

  /**
   * While {@code isStalled}, this node looks like one that cannot read the control topic. So its
   * watchers evict it once it has lagged behind them for longer than a broker failover.
   */
  public void setInputStalled(boolean isStalled) {
    detector.setInputStalled(isStalled);
  }

  /**
   * Returns whether this gateway hears no worker of a large fleet. It evicts none of them then, so
   * they keep their partitions.
   */
  public boolean isWorkerOutage() {
    return detector.isWorkerOutage();
  }

  /** Returns the nodes for a status, in which the workers of such an outage count as failed. */
  public List<NodeState> listObservedNodes() {
    boolean isOutage = isWorkerOutage();
    return getControlClient().getState().listNodes().stream()
        .map(
            node ->
                isOutage
                        && node.hasMembership()
                        && node.identity().role() == NodeIdentity.Role.WORKER
                    ? node.withStatus(NodeState.Status.FAILED)
                    : node)
        .toList();
  }

  /** Moves all work to other workers, and then leaves the cluster permanently. */
  public void startDrain() {
    draining = true;
  }

  /** Returns whether a drain has completed, so that the process can exit without a failover. */
  public boolean isDrained() {
    return draining && ownState == null && membershipAppend.isDue();
  }

  @Override
  public int doWork() {
    int workCount = client.doWork() + detector.doWork();
    if (!client.isReady()) {
      return workCount;
    }
    long nowMillis = environment.clock().getMonotonicMillis();
    readState(nowMillis);
    boolean hadResumed = hasResumed;
    hasResumed = getPeerMonitor().hasResumedRecently();
    resumeMillis = hasResumed && !hadResumed ? nowMillis : resumeMillis;
    ControlRecord request = membershipAppend.isDue() ? findMembershipRequest(nowMillis) : null;
    if (request != null) {
      client.appendRecord(request, membershipAppend.startAttempt(_ -> {}));
    }
    if (isTickDue(nowMillis)) {
      client.appendRecord(
          new ControlRecord.Tick(client.getNextOffset()), tickAppend.startAttempt(_ -> {}));
    }
    return workCount;
  }

  private void readState(long nowMillis) {
    ClusterState state = client.getState();
    if (lastTickOffset != state.getLastTickOffset()) {
      lastTickOffset = state.getLastTickOffset();
      lastTickMillis = nowMillis;
    }
    if (membershipVersion == state.getMembershipVersion()) {
      return;
    }
    membershipVersion = state.getMembershipVersion();
    NodeState newState = state.getMembership().findMember(identity);
    if (ownState == null && newState != null) {
      LOGGER.info("Node {} joined at control offset={}", identity.id(), newState.sinceOffset());
      hasJoined = true;
      lastTickMillis = nowMillis;
    } else if (ownState != null && newState == null && !draining) {
      LOGGER.warn("Node {} was reported as failed, or another process took its ID", identity.id());
    }
    ownState = newState;
    ringPosition = state.getMembership().getRing().findPosition(identity);
  }

  private @Nullable ControlRecord findMembershipRequest(long nowMillis) {
    if (ownState == null) {
      return !draining && (!hasJoined || mayRejoin(nowMillis))
          ? new ControlRecord.NodeJoined(identity, client.getNextOffset())
          : null;
    }
    if (!draining) {
      return null;
    }
    if (ownState.status() == Status.ACTIVE) {
      return new ControlRecord.NodeDraining(identity);
    }
    boolean hasWork =
        client.getState().listLayouts().stream()
            .anyMatch(job -> job.getPlacement().hasPrimary(identity));
    return hasWork && hasActiveWorker() ? null : new ControlRecord.NodeLeft(identity);
  }

  /**
   * An evicted node that cannot reach its watchers or its input stays out, since it would only be
   * evicted again. It also yields to a newer process with its ID, for as long as that one is a
   * member.
   */
  private boolean mayRejoin(long nowMillis) {
    NodeState current = client.getState().getMembership().findNode(identity.id());
    return (current == null || !current.hasMembership())
        && ((detector.hasReachedWatcher() && !detector.isInputStalled())
            || nowMillis - lastTickMillis > TICK_TIMEOUT_MILLIS
            || !hasActiveWorker());
  }

  private boolean hasActiveWorker() {
    return client.getState().getMembership().listWorkers().stream()
        .anyMatch(worker -> worker.status() == Status.ACTIVE);
  }

  private boolean isTickDue(long nowMillis) {
    long intervalMillis =
        client.getState().isRebalancePending()
            ? REBALANCE_TICK_INTERVAL_MILLIS
            : TICK_INTERVAL_MILLIS;
    return ownState != null
        && nowMillis - Math.max(lastTickMillis, resumeMillis)
            >= intervalMillis + ringPosition * TICK_STAGGER_MILLIS
        && tickAppend.isDue();
  }
}
