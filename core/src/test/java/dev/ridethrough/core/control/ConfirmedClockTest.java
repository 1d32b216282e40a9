package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Clock;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ConfirmedClockTest {
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;

  private final List<NodeState> nodes = new ArrayList<>();
  private final Map<String, Transport.Handler> handlersByAddress = new HashMap<>();
  private long elapsedMillis;

  @ParameterizedTest
  @ValueSource(longs = {DAY_MILLIS, -DAY_MILLIS})
  void ignoresOneWrongClockOfThree(long errorMillis) {
    addNode("a", "host-a:2", errorMillis);
    for (ConfirmedClock clock :
        List.of(
            addNode("a", "host-a:1", errorMillis),
            addNode("b", "host-b:1", 0),
            addNode("c", "host-c:1", 0))) {
      clock.probeIfDue(() -> nodes);
      assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS);
      assertThat(clock.getLatestEpochMillis()).isEqualTo(START_MILLIS);
    }
  }

  @Test
  void keepsBothTimesOfTwoHostsInOneRack() {
    for (ConfirmedClock clock :
        List.of(addNode("a", "host-a:1", DAY_MILLIS), addNode("a", "host-b:1", 0))) {
      clock.probeIfDue(() -> nodes);
      assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS);
      assertThat(clock.getLatestEpochMillis()).isEqualTo(START_MILLIS + DAY_MILLIS);
    }
  }

  @Test
  void usesTheLocalClockOnASingleMachine() {
    ConfirmedClock clock = addNode("a", "host-a:1", 0);
    clock.probeIfDue(() -> nodes);
    assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS);
  }

  @Test
  void waitsForASilentMemberWithoutLimitAndForAFailedOneUntilTheTimeout() {
    ConfirmedClock clock = addNode("a", "host-a:1", 0);
    addNode("b", "host-b:1", 0);
    handlersByAddress.put("host-b:1", (_, _) -> {});
    assertThat(readClockAfter(clock, 2 * ConfirmedClock.PEER_TIMEOUT_MILLIS)).isZero();
    nodes.set(1, nodes.get(1).withStatus(NodeState.Status.FAILED));
    assertThat(readClockAfter(clock, ConfirmedClock.PEER_TIMEOUT_MILLIS - 1_000)).isZero();
    assertThat(readClockAfter(clock, 1_000)).isEqualTo(START_MILLIS + elapsedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, DAY_MILLIS})
  void continuesAfterARestartWithTheTimeThatItsRackRetained(long errorMillis) {
    addNode("b", "host-b:1", 0);
    addNode("a", "host-a:2", errorMillis);
    readClockAfter(addNode("a", "host-a:1", errorMillis), 1_000);
    nodes.set(0, nodes.get(0).withStatus(NodeState.Status.LEFT));
    nodes.removeLast();
    elapsedMillis += 60_000;

    ConfirmedClock restarted = addNode("a", "host-a:1", errorMillis);

    assertThat(readClockAfter(restarted, 50)).isEqualTo(START_MILLIS + elapsedMillis);
    assertThat(readClockAfter(restarted, 5_000)).isEqualTo(START_MILLIS + elapsedMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, DAY_MILLIS})
  void keepsItsTimeThroughRepeatedRollingRestarts(long errorMillis) {
    addNode("b", "host-b:1", 0);
    ConfirmedClock gateway = addNode("a", "host-a:1", errorMillis);
    addNode("a", "host-a:2", errorMillis);
    readClockAfter(gateway, 1_000);
    nodes.set(0, nodes.get(0).withStatus(NodeState.Status.LEFT));

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      nodes.remove(1);
      gateway = addNode("a", "host-a:1", errorMillis);
      assertThat(readClockAfter(gateway, 50)).isEqualTo(START_MILLIS + elapsedMillis);
      nodes.remove(1);
      addNode("a", "host-a:2", errorMillis);
      assertThat(readClockAfter(gateway, 1_000)).isEqualTo(START_MILLIS + elapsedMillis);
    }
  }

  @Test
  void usesAnUnconfirmedLocalClockAfterAllNodesOfASingleHostRestart() {
    addNode("a", "host-a:2", 0);
    nodes.set(0, nodes.get(0).withStatus(NodeState.Status.FAILED));
    addNode("a", "host-a:3", 0);
    ConfirmedClock clock = addNode("a", "host-a:1", 0);

    assertThat(readClockAfter(clock, 50)).isEqualTo(START_MILLIS + elapsedMillis);
    assertThat(clock.isConfirmed()).isFalse();
  }

  @Test
  void takesNoTimeFromAnUnconfirmedGatewayInItsRack() {
    addNode("b", "host-b:1", 0);
    nodes.set(0, nodes.get(0).withStatus(NodeState.Status.LEFT));
    ConfirmedClock first = addNode("a", "host-a:1", DAY_MILLIS);
    ConfirmedClock second = addNode("a", "host-a:2", DAY_MILLIS);

    for (ConfirmedClock clock : List.of(first, second, first, second)) {
      assertThat(readClockAfter(clock, 1_000)).isZero();
    }
  }

  @Test
  void ignoresADepartedRackAfterEnoughTicksButNotAfterAClockStep() {
    addNode("b", "host-b:1", 0);
    NodeIdentity departed = nodes.getFirst().identity();
    ClusterState state = new ClusterState();
    state.applyRecord(new ControlRecord.NodeJoined(departed, 1), 1, START_MILLIS);
    state.applyRecord(new ControlRecord.NodeLeft(departed), 2, START_MILLIS);
    for (int offset = 3; offset < 3 + 2 * DepartureExpiry.TICKS_PER_PERIOD; offset++) {
      assertThat(state.listUnexpiredNodes()).hasSize(1);
      state.applyRecord(new ControlRecord.Tick(offset), offset, START_MILLIS + offset * DAY_MILLIS);
    }
    ClusterState restored = new ClusterState();
    restored.restoreSnapshot(state.createSnapshot());
    ConfirmedClock clock = addNode("a", "host-a:1", 0);

    clock.probeIfDue(restored::listUnexpiredNodes);

    assertThat(clock.getEpochMillis()).isEqualTo(START_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "a rack that restarts as a whole waits 10 minutes for another rack's clock",
      withExceptions = AssertionError.class)
  void hasATimeWithin15SecondsWhileTheOnlyOtherRackIsDown() {
    ConfirmedClock clock = addNode("a", "host-a:1", 0);
    addNode("b", "host-b:1", 0);
    nodes.set(1, nodes.get(1).withStatus(NodeState.Status.FAILED));

    assertThat(readClockAfter(clock, 15_000)).isEqualTo(START_MILLIS + elapsedMillis);
  }

  private long readClockAfter(ConfirmedClock clock, long durationMillis) {
    elapsedMillis += durationMillis;
    clock.probeIfDue(() -> nodes);
    return clock.getEpochMillis();
  }

  private ConfirmedClock addNode(String rack, String address, long errorMillis) {
    var identity =
        new NodeIdentity(address, nodes.size(), NodeIdentity.Role.GATEWAY, rack, address, "");
    nodes.add(new NodeState(identity, NodeState.Status.ACTIVE, 0, 0, List.of(), 0, null));
    Clock localClock =
        new Clock() {
          @Override
          public long getEpochMillis() {
            return START_MILLIS + elapsedMillis + errorMillis;
          }

          @Override
          public long getNanos() {
            return elapsedMillis * 1_000_000;
          }
        };
    Transport transport =
        new Transport() {
          @Override
          public void setHandler(Channel channel, Handler handler) {
            handlersByAddress.put(address, handler);
          }

          @Override
          public void sendMessage(String targetAddress, Channel channel, byte[] message) {
            handlersByAddress.get(targetAddress).handleMessage(address, message);
          }
        };
    ConfirmedClock clock = new ConfirmedClock(identity, localClock, transport);
    clock.requireConfirmation();
    return clock;
  }
}
