package dev.ridethrough.runtime.sink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.result.codec.ResultRecord.SinkAssignment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinkRotationTest {
  private static final List<NodeIdentity> GATEWAYS =
      List.of(
          createGateway("a1", "a"),
          createGateway("a2", "a"),
          createGateway("b1", "b"),
          createGateway("b2", "b"));

  @Test
  void visitsEveryGatewayAndAlternatesRacks() {
    SinkRotation rotation = new SinkRotation(GATEWAYS, SinkAssignment.NONE);
    List<String> writerIds = new ArrayList<>();

    for (int failureCount = 0; failureCount < 5; failureCount++) {
      NodeIdentity writer = findOnlyWriter(rotation);
      writerIds.add(writer.id());
      rotation = new SinkRotation(GATEWAYS, rotation.createNextAssignment(writer, Duration.ZERO));
    }

    assertThat(writerIds).containsExactly("a1", "b1", "a2", "b2", "a1");
  }

  @Test
  void returnsTheSinkToTheOwnerOnceItsWriterHasLeft() {
    SinkAssignment assignment =
        new SinkRotation(GATEWAYS, SinkAssignment.NONE)
            .createNextAssignment(GATEWAYS.getFirst(), Duration.ZERO);

    assertThat(findOnlyWriter(new SinkRotation(GATEWAYS.subList(0, 2), assignment)).id())
        .isEqualTo("a1");
  }

  private static NodeIdentity findOnlyWriter(SinkRotation rotation) {
    List<NodeIdentity> writers =
        rotation.gateways().stream()
            .filter(node -> rotation.isWriter(node, node.id().equals("a1")))
            .toList();
    assertThat(writers).hasSize(1);
    return writers.getFirst();
  }

  private static NodeIdentity createGateway(String id, String rack) {
    return new NodeIdentity(id, 1, NodeIdentity.Role.GATEWAY, rack, "", "");
  }
}
