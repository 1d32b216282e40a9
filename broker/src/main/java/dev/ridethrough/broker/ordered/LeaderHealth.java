package dev.ridethrough.broker.ordered;

import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the faults that spare a leader's heartbeats, but stop commits that the other voters could
 * make without it.
 *
 * @param reports those of the live brokers, by address
 */
record LeaderHealth(
    ServerContext context, RequestRouter router, Map<String, BrokerReport> reports) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderHealth.class);

  void resignIfObstructing() {
    if (!context.raft().isLeader()) {
      return;
    }
    List<String> voters = context.raft().getMembers().voters();
    List<String> followers =
        voters.stream().filter(voter -> !voter.equals(context.address())).toList();
    List<BrokerReport> followerReports =
        followers.stream().filter(reports::containsKey).map(reports::get).toList();
    int quorumSize = voters.size() / 2 + 1;
    if (followerReports.stream().filter(this::hasUndeliveredRequest).count() >= quorumSize) {
      resignLeadership("requests that most voters have forwarded do not arrive");
    } else if (!context.raft().isJournalHealthy()
        && followerReports.size() < quorumSize
        && followerReports.stream()
            .anyMatch(
                report ->
                    report.process().isJournalHealthy()
                        && 1 + followers.stream().filter(report.liveAddresses()::contains).count()
                            >= quorumSize)) {
      resignLeadership("its disk has failed, and only another voter reaches a majority without it");
    }
  }

  private boolean hasUndeliveredRequest(BrokerReport report) {
    return report.process().overdueRequest().filter(id -> !router.hasReceived(id)).isPresent();
  }

  private void resignLeadership(String reason) {
    LOGGER.warn("This broker resigns as the Raft leader, because {}", reason);
    context.raft().resignLeadership();
  }
}
