package dev.ridethrough.broker.raft;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The addresses of a Raft configuration, and the index of the entry that set it. */
public record Members(long index, List<String> voters, List<String> learners) {
  /** The voters of a new cluster, and the fewest that survive the loss of one. */
  public static final int MIN_REDUNDANT_VOTER_COUNT = 3;

  /** The fewest voters that survive the loss of two. A cluster that has them never has fewer. */
  public static final int TWO_FAULT_VOTER_COUNT = 5;

  static Members fromEndpoints(
      long index, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
    return new Members(
        index,
        voters.stream().map(MemberEndpoint::getAddress).toList(),
        members.stream()
            .filter(member -> !voters.contains(member))
            .map(MemberEndpoint::getAddress)
            .toList());
  }

  static Members fromGroup(RaftGroupMembers group) {
    return fromEndpoints(group.getLogIndex(), group.getMembers(), group.getVotingMembers());
  }

  static Members fromView(RaftGroupMembersView view) {
    return fromEndpoints(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
  }

  public List<String> listAddresses() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  public boolean hasMember(String address) {
    return voters.contains(address) || learners.contains(address);
  }

  Members changeMember(String address, MembershipChangeMode mode) {
    List<String> newVoters = new ArrayList<>(voters);
    List<String> newLearners = new ArrayList<>(learners);
    newVoters.remove(address);
    newLearners.remove(address);
    if (mode != MembershipChangeMode.REMOVE_MEMBER) {
      (mode == MembershipChangeMode.ADD_LEARNER ? newLearners : newVoters).add(address);
    }
    return new Members(index, newVoters, newLearners);
  }

  Members withIndex(long newIndex) {
    return new Members(newIndex, voters, learners);
  }

  RaftGroupMembersView toView() {
    return RaftCodec.MODELS
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(listAddresses().stream().<RaftEndpoint>map(MemberEndpoint::new).toList())
        .setVotingMembers(voters.stream().<RaftEndpoint>map(MemberEndpoint::new).toList())
        .build();
  }
}
