package dev.ridethrough.verification.faults;

import java.util.List;
import java.util.stream.Stream;

/** The faults of a run, each with the targets that it applies to. */
enum FaultKind {
  /** SIGKILL and a restart. */
  KILL(Target.ALL),
  /** SIGSTOP and SIGCONT. */
  PAUSE(Target.ALL),
  /**
   * {@code tc} drops the packets between the target and all other nodes. Clients still reach every
   * gateway.
   */
  PARTITION(Target.ALL),
  /** The same in one direction. */
  ONE_WAY_PARTITION(Target.ROLES),
  /** {@code tc} limits the target to 20 Mbit/s. */
  SLOW_LINK(Target.ROLES),
  /** {@code tc} drops the packets between two racks. Both still reach the third. */
  BROKEN_LINK(List.of(Target.RACK)),
  /** {@code tc} drops 20% of the packets from and to a broker. */
  PACKET_LOSS(Target.BROKERS),
  /** Each sync of a broker takes 1 s more. */
  SLOW_DISK(Target.BROKERS),
  /** Every write of the process to a file fails with ENOSPC. The node is then restarted. */
  FULL_DISK(Target.ROLES),
  /**
   * The process's wall clock jumps by 5 s, 2 minutes or 1 hour, in either direction, and later
   * jumps back.
   */
  WRONG_CLOCK(Target.ROLES),
  /** The node restarts without its directory. */
  EMPTY_DISK(Stream.concat(Target.ROLES.stream(), Stream.of(Target.TWO_RACKS)).toList()),
  /** The node restarts with an earlier snapshot of its directory. */
  OLD_DISK(Target.ROLES),
  /** Three bits flip in every file of a running broker, and a rack of workers dies. */
  BIT_FLIP(Target.BROKERS),
  /** A rack of workers dies, and a surviving worker up to 2.3 s later. */
  CRASH_DURING_RECOVERY(List.of(Target.RACK_WORKERS)),
  /**
   * With {@code --fault-tolerance 2}, all machines reboot. One broker stays down, and another has
   * an old disk.
   */
  PARTIAL_REBOOT(List.of(Target.CLUSTER)),
  /** SIGTERM and a restart for each node in turn. */
  ROLLING_RESTART(List.of(Target.CLUSTER)),
  /**
   * 120 subscribers of a second job stop reading inside ten results of 7 MB. {@code NORMAL_DELAY}
   * still applies.
   */
  STALLED_SUBSCRIBERS(List.of(Target.GATEWAY)),
  /**
   * A second job gets keys until a worker suspends it, which is quicker with {@code
   * --worker-java-options=-Xmx1g}. {@code NORMAL_DELAY} still applies.
   */
  OVERSIZED_JOB(List.of(Target.GATEWAY));

  /** The nodes that a fault strikes. CONTROLLER is the Raft leader. */
  enum Target {
    WORKER,
    GATEWAY,
    BROKER,
    CONTROLLER,
    RACK_WORKERS,
    RACK,
    TWO_RACKS,
    CLUSTER;

    private static final List<Target> ROLES = List.of(WORKER, GATEWAY, BROKER, CONTROLLER);
    private static final List<Target> BROKERS = List.of(BROKER, CONTROLLER);
    private static final List<Target> ALL = List.of(values());
  }

  private final List<Target> targets;

  FaultKind(List<Target> targets) {
    this.targets = targets;
  }

  /** A partition needs nodes on both sides, so it does not apply to the whole cluster. */
  List<Target> listTargets() {
    return targets.stream()
        .filter(target -> this != PARTITION || target != Target.CLUSTER)
        .toList();
  }

  /** Returns whether only a client misbehaves, so that the checked job keeps its normal delay. */
  boolean isClientFault() {
    return this == STALLED_SUBSCRIBERS || this == OVERSIZED_JOB;
  }

  /** The other kinds choose further victims themselves, or must keep the normal delay. */
  boolean permitsOverlap() {
    return !isClientFault()
        && this != BIT_FLIP
        && this != PARTIAL_REBOOT
        && this != CRASH_DURING_RECOVERY;
  }

  boolean needsNetworkNamespace() {
    return this == PARTITION
        || this == ONE_WAY_PARTITION
        || this == SLOW_LINK
        || this == PACKET_LOSS
        || this == BROKEN_LINK;
  }
}
