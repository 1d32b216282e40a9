package dev.ridethrough.core.control;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.node.NodeIdentity;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each job to one gateway by rendezvous hashing. It caches the last result, which few
 * control records change.
 */
final class JobOwnership {
  private record Arguments(
      NodeIdentity gateway, List<NodeIdentity> gateways, List<JobState> jobs) {}

  private @Nullable Arguments cachedArguments;
  private List<JobState> ownedJobs = List.of();

  /** {@code gateways} and {@code jobs} must be immutable. */
  List<JobState> listOwnedJobs(
      NodeIdentity gateway, List<NodeIdentity> gateways, List<JobState> jobs) {
    Arguments arguments = new Arguments(gateway, gateways, jobs);
    if (!arguments.equals(cachedArguments)) {
      cachedArguments = arguments;
      ownedJobs = jobs.stream().filter(job -> gateway.equals(findOwner(job, gateways))).toList();
    }
    return ownedJobs;
  }

  private static @Nullable NodeIdentity findOwner(JobState job, List<NodeIdentity> gateways) {
    return gateways.stream()
        .max(
            Comparator.comparingLong(
                node -> Hashing.xxh3_64().hashCharsToLong(node.id() + job.getId())))
        .orElse(null);
  }
}
