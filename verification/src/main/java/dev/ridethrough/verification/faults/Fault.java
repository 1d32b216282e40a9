package dev.ridethrough.verification.faults;

import dev.ridethrough.verification.faults.FaultKind.Target;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** One kind of fault on one kind of target. Its name is such as kill:worker. */
record Fault(FaultKind kind, Target target) {
  static List<Fault> listAllFaults() {
    return Stream.of(FaultKind.values())
        .flatMap(kind -> kind.listTargets().stream().map(target -> new Fault(kind, target)))
        .toList();
  }

  int getRequiredFaultTolerance() {
    return target == Target.TWO_RACKS || kind == FaultKind.PARTIAL_REBOOT ? 2 : 1;
  }

  /** Returns whether the fault stops a majority of the brokers. */
  boolean stopsIngest() {
    return target == Target.CLUSTER && kind != FaultKind.ROLLING_RESTART;
  }

  String getName() {
    return (kind + ":" + target).toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
