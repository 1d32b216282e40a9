package dev.ridethrough.verification.faults;

import java.util.List;
import java.util.stream.Stream;

/** The faults of a run, each with the targets that it applies to. */
enum FaultKind {
  KILL(Target.ALL),
  PAUSE(Target.ALL),
  PARTITION(Target.ALL),
  ONE_WAY_PARTITION(Target.ROLES),
  SLOW_LINK(Target.ROLES),
  BROKEN_LINK(List.of(Target.RACK)),
  PACKET_LOSS(Target.BROKERS),
  SLOW_DISK(Target.BROKERS),
  FULL_DISK(Target.ROLES),
  WRONG_CLOCK(Target.ROLES),
  EMPTY_DISK(Stream.concat(Target.ROLES.stream(), Stream.of(Target.TWO_RACKS)).toList()),
  OLD_DISK(Target.ROLES),
  BIT_FLIP(Target.BROKERS),
  CRASH_DURING_RECOVERY(List.of(Target.RACK_WORKERS)),
  /** All machines reboot. One broker stays down, and another returns on an old disk. */
  PARTIAL_REBOOT(List.of(Target.CLUSTER)),
  ROLLING_RESTART(List.of(Target.CLUSTER)),
  STALLED_SUBSCRIBERS(List.of(Target.GATEWAY)),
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
