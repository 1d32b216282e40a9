package dev.ridethrough.runtime.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.ridethrough.formats.SchemaId;
import dev.ridethrough.formats.SchemaUnavailableException;
import dev.ridethrough.formats.WriterSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRegistryTest extends RegistryFixture {
  @Test
  void resolvesAvroReferencesOnceAndCachesTheSchema() {
    String record =
        "{\"type\": \"record\", \"name\": \"%s\", \"fields\": [{\"name\": \"f\", \"type\":"
            + " \"%s\"}]}";
    var leaf = Map.of("name", "Leaf", "subject", "a b/c", "version", 2);
    var middle = Map.of("name", "Middle", "subject", "middle", "version", 1);
    bodiesByTarget.put(
        "/subjects/a%20b%2Fc/versions/2?deleted=true",
        Map.of("schema", record.formatted("Leaf", "long")));
    bodiesByTarget.put(
        "/subjects/middle/versions/1?deleted=true",
        Map.of("schema", record.formatted("Middle", "Leaf"), "references", List.of(leaf)));
    bodiesByTarget.put(
        "/schemas/ids/2",
        Map.of("schema", record.formatted("Root", "Middle"), "references", List.of(middle, leaf)));
    SchemaRegistry registry = createRegistry(url, Map.of());

    WriterSchema.Avro avro = (WriterSchema.Avro) registry.findSchema(new SchemaId.Numeric(2));

    assertThat(avro.schema().getField("f").schema().getField("f").schema().getName())
        .isEqualTo("Leaf");
    assertThat(registry.findSchema(new SchemaId.Numeric(2))).isSameAs(avro);
    assertThat(authorizations).as("three schemas, and two requests about contexts").hasSize(5);
  }

  @Test
  void asksForProtobufDescriptors() {
    var field = FieldDescriptorProto.newBuilder().setName("f").setNumber(1).setTypeName("Leaf");
    var day =
        FieldDescriptorProto.newBuilder()
            .setName("day")
            .setNumber(2)
            .setType(FieldDescriptorProto.Type.TYPE_ENUM)
            .setTypeName(".google.type.DayOfWeek");
    var root =
        FileDescriptorProto.newBuilder()
            .addDependency("leaf.proto")
            .addDependency("google/type/dayofweek.proto")
            .addMessageType(
                DescriptorProto.newBuilder().setName("Root").addField(field).addField(day));
    var leaf =
        FileDescriptorProto.newBuilder()
            .addMessageType(DescriptorProto.newBuilder().setName("Leaf"));
    var references = List.of(Map.of("name", "leaf.proto", "subject", "leaf", "version", 1));
    bodiesByTarget.put("/schemas/ids/2", Map.of("schema", "text", "schemaType", "PROTOBUF"));
    bodiesByTarget.put(
        "/schemas/ids/2?format=serialized",
        Map.of("schema", root.build().toByteArray(), "references", references));
    bodiesByTarget.put(
        "/subjects/leaf/versions/1?format=serialized&deleted=true",
        Map.of("schema", leaf.build().toByteArray()));

    var protobuf =
        (WriterSchema.Protobuf) createRegistry(url, Map.of()).findSchema(new SchemaId.Numeric(2));

    assertThat(
            protobuf
                .file()
                .getMessageTypes()
                .getFirst()
                .findFieldByName("f")
                .getMessageType()
                .getFile()
                .getName())
        .isEqualTo("leaf.proto");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 302, 401, 403, 404, 429, 500})
  void neverConcludesThatASchemaIsAbsentFromAnotherAnswer(int status) {
    kafkaKeys = "unknown_schema: reject";
    failureStatus = status;
    failureBody = "<html>private</html>";
    SchemaRegistry registry = createRegistry(url, Map.of());
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> registry.findSchema(new SchemaId.Numeric(2)))
          .isInstanceOf(SchemaUnavailableException.class)
          .hasMessageContaining("status=" + status)
          .hasMessageNotContaining("private");
      nowNanos += Duration.ofHours(1).toNanos();
    }
    assertThat(registry.findSchema(new SchemaId.Numeric(1))).isInstanceOf(WriterSchema.Json.class);
  }

  @Test
  void rejectsNoMessageWhileTheRegistryLagsByTenMinutes() {
    assertWaitsForSchema(2, 120);
  }

  @Test
  void rejectsNoMessageWhileTheRegistryLagsByNineSchemas() {
    assertWaitsForSchema(10, 2);
  }

  @Test
  void rejectsNoMessageWhileTheRegistryLagsBy65Schemas() {
    assertWaitsForSchema(66, 2);
  }

  /** The registry lacks {@code schemaId} for five retry intervals. */
  private void assertWaitsForSchema(int schemaId, int retryIntervalSeconds) {
    SchemaRegistry registry = createRegistry(url, Map.of());
    for (int attempt = 0; attempt < 6; attempt++) {
      assertThatThrownBy(
              () -> registry.findSchema(new SchemaId.Numeric(schemaId)), "attempt=%d", attempt)
          .isInstanceOf(SchemaUnavailableException.class);
      nowNanos += Duration.ofSeconds(retryIntervalSeconds).toNanos();
    }
    bodiesByTarget.put("/schemas/ids/" + schemaId, bodiesByTarget.get("/schemas/ids/1"));

    assertThat(registry.findSchema(new SchemaId.Numeric(schemaId))).isNotNull();
  }

  @Test
  void fetchesAReusedSchemaIdAgainFromARecreatedRegistry() {
    SchemaRegistry registry = createRegistry(url, Map.of());
    registry.findSchema(new SchemaId.Numeric(1));
    bodiesByTarget.put(
        "/schemas/ids/1",
        Map.of("schema", "{\"type\": \"record\", \"name\": \"Row\", \"fields\": []}"));
    nowNanos += Duration.ofHours(1).toNanos();

    assertThat(createRegistry(url, Map.of()).findSchema(new SchemaId.Numeric(1)))
        .isInstanceOf(WriterSchema.Avro.class);
    assertThat(registry.findSchema(new SchemaId.Numeric(1)))
        .as("cached schema")
        .isInstanceOf(WriterSchema.Avro.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 503})
  void pausesWhileTheRegistryCannotConfirmACachedSchema(int status) throws Exception {
    SchemaRegistry registry = createRegistry(url, Map.of());
    SchemaId id = new SchemaId.Numeric(1);
    WriterSchema schema = registry.findSchema(id);
    Object body = bodiesByTarget.remove("/schemas/ids/1");
    failureStatus = status;

    nowNanos += Duration.ofSeconds(2).toNanos();
    assertThat(registry.findSchema(id)).isSameAs(schema);
    nowNanos += Duration.ofHours(1).toNanos();
    assertThatThrownBy(() -> registry.findSchema(id))
        .isInstanceOf(SchemaUnavailableException.class)
        .hasMessageContaining("cannot compare");

    bodiesByTarget.put("/schemas/ids/1", body);
    assertThat(waitForSchema(registry, id)).isSameAs(schema);
  }

  /** A comparison runs in the background, and may outlast the reader's wait. */
  private WriterSchema waitForSchema(SchemaRegistry registry, SchemaId id)
      throws InterruptedException {
    for (int attempt = 0; ; attempt++) {
      try {
        nowNanos += Duration.ofSeconds(1).toNanos();
        return registry.findSchema(id);
      } catch (SchemaUnavailableException e) {
        assertThat(attempt).as(e.getMessage()).isLessThan(300);
        Thread.sleep(100);
      }
    }
  }

  @Test
  void pausesAtAnUnknownIdWithoutProbesUnlessTheJobRejectsIt() {
    assertThatThrownBy(() -> findSchema(2))
        .hasMessageContainingAll("no schema with id=2", "source.kafka.unknown_schema");
    assertThat(authorizations).as("requests").hasSize(1);
    kafkaKeys = "unknown_schema: reject";
    assertThat(findSchema(2)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readsTheSchemaAndItsReferencesFromTheContextOfItsSubject(boolean responseHasSubject) {
    addContexts();
    bodiesByTarget.put(
        "/schemas/ids/1?subject=topic-value",
        createReferringSchema(responseHasSubject ? ":.east:topic-value" : ""));
    bodiesByTarget.put(
        "/schemas/ids/1/versions?deleted=true&subject=topic-value",
        List.of(Map.of("subject", ":.east:topic-value")));

    assertThat(findSchema(1)).asString().contains("EAST");
  }

  @Test
  void pausesWithSeveralContextsUntilTheJobNamesASubjectWithTheId() {
    addContexts();
    bodiesByTarget.put("/schemas/ids/1", createReferringSchema("other"));
    bodiesByTarget.put("/schemas/ids/1?subject=%3A.east%3A", createReferringSchema(""));

    assertThatThrownBy(() -> findSchema(1))
        .hasMessageContainingAll("several contexts", "source.kafka.subject");
    kafkaKeys = "subject: ':.east:'";
    assertThat(findSchema(1)).asString().contains("EAST");
  }

  @Test
  void takesClosedConnectionsButNoOutageForAnUnsupportedListOfContexts() {
    servers
        .getFirst()
        .createContext(
            "/contexts",
            exchange -> {
              try (exchange) {
                if (failureStatus == 503) {
                  exchange.sendResponseHeaders(failureStatus, -1);
                }
              }
            });
    bodiesByTarget.put("/schemas/ids/2", Map.of("schema", "\"long\""));

    assertThat(findSchema(2)).isNotNull();
    failureStatus = 503;
    assertThatThrownBy(() -> findSchema(2)).hasMessageContaining("/contexts has status=503");
  }

  @Test
  void pausesIfTheContextsAreForbiddenAndTheSchemaHasAnotherSubject() {
    servers
        .getFirst()
        .createContext(
            "/contexts",
            exchange -> {
              try (exchange) {
                exchange.sendResponseHeaders(403, -1);
              }
            });
    bodiesByTarget.put("/schemas/ids/2", Map.of("schema", "\"long\"", "subject", "other"));

    assertThatThrownBy(() -> findSchema(2)).hasMessageContaining("source.kafka.subject");
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 400, 404, 501})
  void pausesWithoutAContextsRouteOnlyIfTheSchemaHasAnotherSubject(int status) {
    failureStatus = status;
    bodiesByTarget.put("/schemas/ids/2", Map.of("schema", "\"long\"", "subject", "other"));
    bodiesByTarget.put("/schemas/ids/3", Map.of("schema", "\"long\""));

    assertThat(findSchema(1)).as("subject=topic-value").isNotNull();
    assertThat(findSchema(3)).as("no subject").isNotNull();
    assertThatThrownBy(() -> findSchema(2)).hasMessageContaining("source.kafka.subject");
    kafkaKeys = "subject: other";
    bodiesByTarget.put("/schemas/ids/2?subject=other", bodiesByTarget.get("/schemas/ids/2"));
    assertThat(findSchema(2)).isNotNull();
  }

  /** The HTTP client repeats each of the 4 attempts once, so 8 failures exhaust one request. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void requestsTheContextsAgainAfterClosedConnections(int closeCount) {
    addContexts();
    AtomicInteger requestCount = new AtomicInteger();
    servers
        .getFirst()
        .createContext(
            "/contexts",
            exchange -> {
              if (requestCount.incrementAndGet() <= closeCount) {
                exchange.close();
              } else {
                handleRequest(exchange);
              }
            });
    bodiesByTarget.put("/schemas/ids/2", Map.of("schema", "\"long\""));

    assertThatThrownBy(() -> findSchema(2)).hasMessageContaining("several contexts");
  }

  @Test
  void findsTheContextAlthoughAProxyHidesTheirListAndNoResponseNamesASubject() {
    addContexts();
    supportsContexts = true;
    bodiesByTarget.remove("/contexts");
    bodiesByTarget.put("/schemas/ids/1", createReferringSchema(""));

    assertThatThrownBy(() -> findSchema(1)).hasMessageContaining("source.kafka.subject");
    bodiesByTarget.put(
        "/schemas/ids/1/versions?deleted=true&subject=topic-value",
        List.of(Map.of("subject", ":.east:topic-value")));
    assertThat(findSchema(1)).asString().contains("EAST");
  }

  @Test
  void readsASchemaByItsGuid() {
    addContexts();
    UUID guid = new UUID(1, 2);
    bodiesByTarget.put("/schemas/guids/" + guid, createReferringSchema(""));
    bodiesByTarget.put("/schemas/guids/" + guid + "/ids", List.of(Map.of("context", ".east")));

    assertThat(createRegistry(url, Map.of()).findSchema(new SchemaId.Guid(guid)))
        .asString()
        .contains("EAST");
  }

  @ParameterizedTest
  @CsvSource({
    "encodingRules, TRANSFORM, WRITEREAD, ENCRYPT_PAYLOAD, R.email, true",
    "domainRules, TRANSFORM, WRITEREAD, ENCRYPT, R.meter, true",
    "domainRules, TRANSFORM, WRITEREAD, ENCRYPT, R.m*, true",
    "domainRules, TRANSFORM, READ, CEL, R.email, true",
    "domainRules, TRANSFORM, WRITEREAD, ENCRYPT, **.email, false",
    "domainRules, TRANSFORM, WRITE, CEL_FIELD, R.meter, false",
    "domainRules, CONDITION, WRITEREAD, CEL, R.meter, false",
    "migrationRules, TRANSFORM, UPGRADE, JSONATA, R.meter, false"
  })
  void pausesAtARuleThatMayTransformADeclaredColumn(
      String phase, String kind, String mode, String type, String taggedPath, boolean isPaused) {
    var rule = Map.of("kind", kind, "mode", mode, "type", type, "tags", List.of("PII"));
    var inlineTag =
        Map.of("schemaEntity", Map.of("entityPath", taggedPath), "tags", List.of("PII"));
    Map.of(
            "metadata",
            Map.of("tags", Map.of(taggedPath, List.of("PII"))),
            "schemaTags",
            List.of(inlineTag))
        .forEach(
            (key, tags) -> {
              var schema =
                  Map.of("schema", "\"long\"", "ruleSet", Map.of(phase, List.of(rule)), key, tags);
              bodiesByTarget.put("/schemas/ids/2", schema);
              bodiesByTarget.put("/schemas/ids/2?findTags=*", schema);
              if (isPaused) {
                assertThatThrownBy(() -> findSchema(2)).hasMessageContaining("ruleSet." + phase);
              } else {
                assertThat(findSchema(2)).isNotNull();
              }
            });
  }

  @Test
  void usesNoDefinitionThatTheBinderRefuses() {
    Map<String, Long> fingerprints = new HashMap<>();
    schemaBinder =
        (key, fingerprint) -> {
          if (fingerprints.computeIfAbsent(key, _ -> fingerprint) != fingerprint) {
            throw new SchemaUnavailableException(key + " has changed");
          }
        };
    SchemaRegistry registry = createRegistry(url, Map.of());
    registry.findSchema(new SchemaId.Numeric(1));
    bodiesByTarget.put("/schemas/ids/1", Map.of("schema", "\"long\""));
    nowNanos += Duration.ofHours(1).toNanos();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> registry.findSchema(new SchemaId.Numeric(1)))
          .hasMessage("id=1 has changed");
    }
  }

  /** Both contexts have the subject {@code leaf}, whose only symbol names its context. */
  private void addContexts() {
    bodiesByTarget.put("/contexts", List.of(".", ".east"));
    Map.of("leaf", "DEFAULT", "%3A.east%3Aleaf", "EAST")
        .forEach(
            (subject, symbol) ->
                bodiesByTarget.put(
                    "/subjects/" + subject + "/versions/1?deleted=true",
                    Map.of(
                        "schema",
                        "{\"type\": \"enum\", \"name\": \"Leaf\", \"symbols\": [\"%s\"]}"
                            .formatted(symbol))));
  }

  private static Map<String, Object> createReferringSchema(String subject) {
    return Map.of(
        "subject",
        subject,
        "schema",
        "{\"type\": \"array\", \"items\": \"Leaf\"}",
        "references",
        List.of(Map.of("name", "Leaf", "subject", "leaf", "version", 1)));
  }
}
