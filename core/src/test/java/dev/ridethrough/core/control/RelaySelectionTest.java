package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.NodeIdentity;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelaySelectionTest {
  @ParameterizedTest
  @CsvSource({"3, rack-2", "2, rack-0"})
  void drawsRelayFromThirdRackIfThereIsOne(int rackCount, String expectedRack) {
    ControlTopic topic = new ControlTopic();
    List<NodeIdentity> workers = topic.joinWorkers(6, rackCount);
    NodeIdentity sender = workers.get(0);
    Random random = new Random(1);

    assertThat(
            Stream.generate(() -> topic.state.drawRelay(random, sender, workers.get(1))).limit(50))
        .doesNotContain(sender)
        .extracting(NodeIdentity::rack)
        .containsOnly(expectedRack);
  }

  @Test
  void drawsEveryWatcherForResultsOfRoot() {
    ControlTopic topic = new ControlTopic();
    List<NodeIdentity> workers = topic.joinWorkers(3, 2);
    NodeIdentity root = workers.get(0);
    Random random = new Random(1);

    assertThat(Stream.generate(() -> topic.state.drawRelay(random, root, root)).limit(50))
        .containsOnly(workers.get(1), workers.get(2));
  }
}
