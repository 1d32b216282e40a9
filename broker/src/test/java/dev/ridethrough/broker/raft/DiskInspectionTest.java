package dev.ridethrough.broker.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.broker.raft.ClusterIdentity.PeerTerm;
import dev.ridethrough.broker.raft.PeerReport.DiskState;
import io.microraft.RaftRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Three copies of one term were taken one after another. The last has seen two restarts. */
class DiskInspectionTest {
  private static final Members MEMBERS = new Members(0, List.of("a", "b", "c"), List.of());

  @Test
  void namesTheLaterCopiesAndTheMarkerIfTheCopiesAreUnmarked() {
    DiskInspection disks = inspectCopies(false);

    List<String> oldVoters = disks.listVoters(MEMBERS.voters(), DiskState.DAMAGED);

    assertThat(oldVoters).containsExactly("a", "b");
    assertThat(disks.describeLoss(oldVoters))
        .contains(
            "data directories of [b, c]", "create the file ordered/backup-marker in each copy");
  }

  @Test
  void findsNoOldDiskAmongMarkedCopies() {
    assertThat(inspectCopies(true).listVoters(MEMBERS.voters(), DiskState.DAMAGED)).isEmpty();
  }

  @Test
  void letsAQuorumTolerateOnlyOneDiskThatLacksAStart() {
    DiskInspection disks = inspectCopies(false);
    DiskInspection withoutSecond =
        new DiskInspection(Map.of("a", disks.reports().get("a"), "c", disks.reports().get("c")));

    assertThat(disks.getQuorumDiskState("a")).isEqualTo(DiskState.DAMAGED);
    assertThat(withoutSecond.getQuorumDiskState("a")).isEqualTo(DiskState.UNVERIFIED);
  }

  private static DiskInspection inspectCopies(boolean isMarked) {
    PeerTerm first = new PeerTerm("a", 1, 11);
    return new DiskInspection(
        Map.of(
            "a", createReport(10, isMarked, List.of()),
            "b", createReport(20, isMarked, List.of(first)),
            "c", createReport(30, isMarked, List.of(first, new PeerTerm("b", 1, 21)))));
  }

  /** The journal has one frame for each entry. */
  private static PeerReport createReport(long lastIndex, boolean isMarked, List<PeerTerm> terms) {
    return new PeerReport(
        1,
        1,
        0,
        1,
        lastIndex,
        isMarked ? PeerReport.BackupState.MARKED : PeerReport.BackupState.NONE,
        false,
        false,
        RaftRole.FOLLOWER,
        new LogPosition(1, lastIndex),
        true,
        MEMBERS,
        MEMBERS,
        DiskState.UNVERIFIED,
        new byte[0],
        Optional.of(MEMBERS),
        Optional.empty(),
        terms,
        List.of());
  }
}
