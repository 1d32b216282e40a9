package dev.ridethrough.cli.broker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.classfile.ClassModel;
import org.junit.jupiter.api.Test;

class KafkaPatchesTest {
  @Test
  void rejectsAnotherKafkaVersion() {
    assertThatThrownBy(() -> KafkaPatches.checkVersion("99.0.0"))
        .hasMessageContaining("version=99.0.0");
  }

  @Test
  void rejectsClassWithoutPatchedMethods() throws IOException {
    ClassModel otherClass = KafkaPatches.parseClass("OffsetPosition");
    assertThatThrownBy(() -> IndexSyncPatch.transformClass(otherClass))
        .hasMessageContaining("trimToValidSize");
    assertThatThrownBy(() -> LogRecoveryPatch.transformClass(otherClass))
        .hasMessageContaining("0 handlers of IOException");
    assertThatThrownBy(() -> ReplicaFetcherPatch.transformClass(otherClass))
        .hasMessageContaining("processPartitionData");
  }
}
