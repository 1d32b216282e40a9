package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.classfile.ClassModel;
import org.apache.kafka.storage.internals.log.OffsetPosition;
import org.junit.jupiter.api.Test;

class KafkaPatchesTest {
  @Test
  void rejectsAnotherKafkaVersion() {
    assertThatThrownBy(() -> KafkaPatches.checkVersion("99.0.0"))
        .hasMessageContaining("version=99.0.0");
  }

  @Test
  void rejectsClassWithoutPatchedMethods() throws IOException {
    ClassModel otherClass = KafkaPatches.parseClass(OffsetPosition.class, "OffsetPosition");
    assertThatThrownBy(() -> IndexSyncPatch.createTransform(otherClass))
        .hasMessageContaining("trimToValidSize");
    assertThatThrownBy(() -> LogRecoveryPatch.createTransform(otherClass))
        .hasMessageContaining("0 methods named recoverLog");
    assertThatThrownBy(() -> ReplicaFetcherPatch.createTransform(otherClass))
        .hasMessageContaining("processPartitionData");
  }

  @Test
  void rejectsMethodWithoutReplacedElement() throws Exception {
    ClassModel loader = KafkaPatches.parseClass(OffsetPosition.class, "LogLoader");
    MethodPatch patch = MethodPatch.findMethod(loader, "recoverLog");
    assertThatThrownBy(() -> patch.replaceElement("handlers", _ -> false, _ -> {}))
        .hasMessage("Kafka's LogLoader.recoverLog has 0 handlers, expected 1");
  }
}
