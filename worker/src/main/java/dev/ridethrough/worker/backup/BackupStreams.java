package dev.ridethrough.worker.backup;

import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.state.partition.PartitionState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The workers to which one running partition sends backups. A stream continues as long as its
 * receiver is one of them, so a change of roles that was prepared in this way costs no message.
 *
 * <ul>
 *   <li>A primary sends to its standby, and to the reserve while that is silent.
 *   <li>At a fault tolerance of 2, the reserve is a <em>second standby</em> at all other times. It
 *       gets sealed panes, but no open ones.
 *   <li>A standby that hedges for a silent primary sends to the reserve.
 *   <li>A successor, or else the primary, sends to the next standby.
 * </ul>
 */
final class BackupStreams {
  /** After a move there is no backup without the keys, so needed ones are uncapped this long. */
  private static final long NEW_STANDBY_MILLIS = 60_000;

  private final NodeEnvironment environment;
  private final PartitionState state;
  private final IntSupplier sessionNumbers;
  private final Map<NodeIdentity, BackupStream> streams = new LinkedHashMap<>();

  /** By receiver, the time until which it counts as new. A restarted session does not extend it. */
  private final Map<NodeIdentity, Long> newUntilMillis = new HashMap<>();

  private @Nullable NodeIdentity standby;
  private @Nullable NodeIdentity secondStandby;
  private boolean isStandbySilent;

  BackupStreams(NodeEnvironment environment, PartitionState state, IntSupplier sessionNumbers) {
    this.environment = environment;
    this.state = state;
    this.sessionNumbers = sessionNumbers;
  }

  Collection<BackupStream> listStreams() {
    return streams.values();
  }

  @Nullable BackupStream findStream(@Nullable NodeIdentity receiver) {
    return streams.get(receiver);
  }

  @Nullable BackupStream findStandbyStream() {
    return streams.get(standby);
  }

  /** Returns the stream to the present standby, if {@code stream} is to replace it. */
  @Nullable BackupStream findReplacedStream(BackupStream stream) {
    return stream.getStandby().equals(standby) || isSecondStandby(stream)
        ? null
        : findStandbyStream();
  }

  boolean isSecondStandby(BackupStream stream) {
    return stream.getStandby().equals(secondStandby);
  }

  boolean isNewStandby(BackupStream stream) {
    return environment.clock().getMonotonicMillis()
        < newUntilMillis.getOrDefault(stream.getStandby(), Long.MIN_VALUE);
  }

  /** Returns whether a responsive worker would take over with a complete copy. */
  boolean isProtected() {
    return !isStandbySilent
        && findStandbyStream() instanceof BackupStream stream
        && stream.isComplete();
  }

  void handleResetRequest(BackupSession session) {
    streams.values().removeIf(stream -> stream.getSession().equals(session));
  }

  void updateStreams(JobState job, Predicate<NodeIdentity> isSilent) {
    Assignment assignment = job.getAssignment(state.getPartition());
    NodeIdentity identity = environment.identity();
    List<NodeIdentity> receivers = new ArrayList<>(2);
    standby = findEffectiveStandby(assignment, isSilent);
    if (standby != null) {
      receivers.add(standby);
    }
    // The stream to a silent standby stays, because a new one would need all keys again.
    if (identity.equals(assignment.primary()) && assignment.standby() != null) {
      receivers.add(assignment.standby());
    }
    if (identity.equals(assignment.findOwner())
        && assignment.nextStandby() != null
        && (streams.containsKey(assignment.nextStandby())
            || !state.getBacklog().findMissingPanes().hasAny())) {
      receivers.add(assignment.nextStandby());
    }
    newUntilMillis.keySet().retainAll(receivers);
    long durationMillis = job.getClosedTimeMillis() > 0 ? NEW_STANDBY_MILLIS : 0;
    for (NodeIdentity receiver : receivers) {
      newUntilMillis.putIfAbsent(
          receiver, environment.clock().getMonotonicMillis() + durationMillis);
    }
    secondStandby =
        environment.log().getFaultTolerance() > 1
                && identity.equals(assignment.primary())
                && !receivers.contains(assignment.reserve())
            ? assignment.reserve()
            : null;
    if (secondStandby != null) {
      receivers.add(secondStandby);
    }
    streams
        .values()
        .removeIf(
            stream -> !receivers.contains(stream.getStandby()) || !stream.hasCurrentDictionary());
    receivers.forEach(
        receiver -> streams.computeIfAbsent(receiver, _ -> openStream(job, receiver)));
    isStandbySilent = standby != null && isSilent.test(standby);
  }

  BackupStream restartStream(JobState job, BackupStream stream) {
    BackupStream restarted = openStream(job, stream.getStandby());
    streams.put(stream.getStandby(), restarted);
    return restarted;
  }

  /** Returns the worker that would run the partition if this one failed now. */
  private @Nullable NodeIdentity findEffectiveStandby(
      Assignment assignment, Predicate<NodeIdentity> isSilent) {
    NodeIdentity identity = environment.identity();
    NodeIdentity primary = assignment.primary();
    NodeIdentity assigned = assignment.standby();
    NodeIdentity reserve = assignment.reserve();
    if (primary == null || assigned == null) {
      return null;
    }
    if (identity.equals(primary)) {
      return reserve != null && isSilent.test(assigned) ? reserve : assigned;
    }
    return identity.equals(assigned) && reserve != null && isSilent.test(primary) ? reserve : null;
  }

  private BackupStream openStream(JobState job, NodeIdentity receiver) {
    BackupSession session =
        new BackupSession(environment.identity().incarnation(), sessionNumbers.getAsInt());
    return new BackupStream(environment, job, state, receiver, session);
  }
}
