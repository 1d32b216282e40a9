package dev.ridethrough.benchmarks;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.run.CheckedRun;
import dev.ridethrough.verification.run.Progress;
import dev.ridethrough.verification.run.Testbed;
import java.util.List;

/** The loss of some nodes during a run, by SIGSTOP if {@code silent} and else by SIGKILL. */
record NodeLoss(
    Testbed testbed, CheckedRun run, List<Node> victims, boolean silent, long startMillis) {
  static NodeLoss injectLoss(
      Testbed testbed, CheckedRun run, List<Node> victims, boolean silent, long atMillis) {
    Waits.sleepUntil(atMillis);
    NodeLoss loss = new NodeLoss(testbed, run, victims, silent, System.currentTimeMillis());
    if (silent) {
      testbed.getCluster().pauseNodes(victims);
    } else {
      testbed.getCluster().killNodes(victims);
    }
    Progress.printLine(loss.getName());
    return loss;
  }

  /** Waits until the survivors have made the first window end after the loss exact. */
  void waitForExactResults() {
    long endMillis = run.getShape().findShortWindowEnd(startMillis);
    Waits.pollCondition(Testbed.RECOVERY_TIMEOUT, () -> run.isExactThrough(endMillis));
  }

  /** Brings the victims back, and waits until their partitions have returned to them. */
  void restoreVictims() {
    LocalCluster cluster = testbed.getCluster();
    if (silent) {
      cluster.resumeNodes(victims);
    } else {
      cluster.startNodes(victims);
    }
    testbed.waitForRecovery(run);
    recordFault();
    Progress.printLine("recovered");
  }

  /** Marks the windows from the loss until now as windows in recovery. */
  void recordFault() {
    run.addFault(
        new FaultPeriod(getName(), startMillis, startMillis, System.currentTimeMillis(), false));
  }

  private String getName() {
    return (silent ? "SIGSTOP " : "SIGKILL ") + victims.stream().map(Node::id).toList();
  }
}
