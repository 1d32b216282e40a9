package dev.ridethrough.core.merge;

import dev.ridethrough.core.block.PaneDigest;
import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.MergerAlternates;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;

/**
 * Sends the digest of a pane that the ledger has closed to the replicas of a job's root. The copy
 * in the control topic takes a further commit, and shares its readers' queue with every node.
 */
public final class DigestSender {
  private final NodeEnvironment environment;
  private final MergerAlternates alternates;

  public DigestSender(NodeEnvironment environment, ClusterState state) {
    this.environment = environment;
    alternates = new MergerAlternates(state);
  }

  /** {@code planVersion} is that of the ledger at the close. */
  public void sendDigest(JobState job, int planVersion, PaneDigest digest) {
    if (job.getPlan().hasLateBlocks()) {
      return;
    }
    byte[] bytes = new MergeMessage.Digest(job.getLayoutId(), planVersion, digest).encodeMessage();
    for (NodeIdentity worker : alternates.listCandidates(job, job.getMergeTree().getRoot())) {
      environment.transport().sendMessage(worker.address(), Transport.Channel.MERGE, bytes);
    }
  }
}
