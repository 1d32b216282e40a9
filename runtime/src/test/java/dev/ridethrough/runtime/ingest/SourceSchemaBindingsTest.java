package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.formats.SchemaUnavailableException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceSchemaBindingsTest {
  private final SourceSchemaBindings bindings = new SourceSchemaBindings(Map.of("id=1", 1_000L));

  @ParameterizedTest
  @ValueSource(strings = {"id=1", "id=2"})
  void refusesASecondDefinitionWhetherOrNotTheFirstIsCommitted(String schemaKey) {
    bindings.bindSchema(schemaKey, 1_000);

    assertThatThrownBy(() -> bindings.bindSchema(schemaKey, 1_001))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContaining(schemaKey);
  }

  @Test
  void detectsThatAnotherGatewayHasCommittedAnotherDefinition() {
    bindings.bindSchema("id=2", 2_000);
    bindings.bindSchema("id=3", 3_000);

    assertThat(bindings.updateCommittedFingerprints(Map.of("id=2", 2_000L))).isTrue();
    assertThat(bindings.copyUncommittedFingerprints()).containsOnlyKeys("id=3");
    assertThat(bindings.updateCommittedFingerprints(Map.of("id=3", 3_001L))).isFalse();
  }
}
