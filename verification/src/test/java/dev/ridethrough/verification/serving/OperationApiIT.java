package dev.ridethrough.verification.serving;

import static dev.ridethrough.verification.serving.ResultsContractIT.assertProblem;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.verification.SharedCluster;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Status, access from browsers, the OpenAPI document and the examples. */
class OperationApiIT {
  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);
  private final String otherUrl = SharedCluster.getCluster().getGateway(1).getBaseUrl().toString();

  @Test
  void documentsEveryFieldOfItsResponses() {
    JsonNode document = new YAMLMapper().readTree(gateway.sendGet("/openapi.yaml").body());
    try (SalesJob job =
        SalesJob.submitJob(
            gateway,
            SharedCluster.createJobName("status"),
            "tables: {items: {columns: {item_id: BIGINT}, primary_key: item_id}}")) {
      gateway
          .sendPost("/v1/jobs/" + job.name() + "/tables/items/rows", "text/csv", "item_id\n1")
          .requireStatus(200);
      job.publishWindow(0, 2);
      JsonNode status =
          Waits.waitForValue(
              "the workers' reports",
              Duration.ofSeconds(60),
              () ->
                  Optional.of(gateway.getJobStatus(job.name()))
                      .filter(body -> body.at("/operators/0/policy/frequency").isString()));
      assertThat(status.get("closed_until").asString()).isEqualTo("2023-11-14T22:13:21Z");
      assertThat(status.at("/queries/0/latest/status").asString()).isEqualTo("exact");
      assertThat(gateway.sendGet("/metrics").body())
          .contains("ridethrough_query_inexact_windows{job_name=\"" + job.name());

      for (Map.Entry<String, JsonNode> path : document.get("paths").properties()) {
        JsonNode schema = path.getValue().at("/get/responses/200/content/application~1json/schema");
        if (!schema.isMissingNode()) {
          String url =
              path.getKey()
                  .replace("{job}", job.name())
                  .replace("{query}", SalesJob.QUERY)
                  .replace("{table}/rows", "items/rows?key=1");
          assertDocumented(
              document, schema, gateway.sendGet(url).requireStatus(200).parseJson(), url);
        }
      }
    }
  }

  @Test
  void refusesPagesOfOtherOrigins() {
    String yaml = SalesJob.formatYaml("foreign", "");
    for (String origin : List.of("https://example.invalid", "http://127.0.0.1:1", "null")) {
      assertProblem(
          gateway.sendPost("/v1/jobs", "text/plain", yaml, "Origin", origin), 403, origin);
      ApiResponse read = gateway.sendGet("/v1/jobs", "Origin", origin).requireStatus(403);
      assertThat(read.getHeader("Access-Control-Allow-Origin")).isEmpty();
    }
    gateway.sendGet("/v1/jobs/foreign").requireStatus(404);
  }

  @Test
  void refusesHostNamesThatAreNotItsOwn() {
    String url = gateway.getBaseUrl() + "/v1/jobs";
    assertThat(Commands.runChecked("curl", "-s", "-H", "Host: example.invalid", url).stdout())
        .contains("\"status\":403");
    assertThat(Commands.runChecked("curl", "-s", "-H", "Host: localhost:1", url).stdout())
        .contains("\"jobs\"");
  }

  @Test
  void admitsPagesOfTheOtherGateway() {
    ApiResponse response = gateway.sendGet("/v1/cluster", "Origin", otherUrl).requireStatus(200);

    assertThat(response.getHeader("Access-Control-Allow-Origin")).isEqualTo(otherUrl);
  }

  @Test
  void runsTheCurlExample() {
    assertThat(runExample("curl.sh"))
        .contains(
            "{\"key\":{\"page\":\"/home\"},\"status\":\"exact\",\"rows\":[{\"view_count\":2}]}");
  }

  @Test
  void runsThePythonExample() {
    assertThat(runExample("client.py"))
        .contains("exact {'page': '/home'} [{'view_count': 2}]")
        .contains("exact {'page': '/pricing'} [{'view_count': 1}]");
  }

  private String runExample(String fileName) {
    String script = Commands.findRepositoryRoot().resolve("examples/http/" + fileName).toString();
    return Commands.runChecked(script, otherUrl).stdout();
  }

  private static void assertDocumented(
      JsonNode document, JsonNode schema, JsonNode value, String location) {
    if (value.isArray() || value.isObject()) {
      JsonNode items = findKeyword(document, schema, "/items");
      value
          .valueStream()
          .filter(_ -> value.isArray())
          .forEach(item -> assertDocumented(document, items, item, location));
      if (findKeyword(document, schema, "/additionalProperties").isMissingNode()) {
        value.forEachEntry(
            (name, field) -> {
              JsonNode property = findKeyword(document, schema, "/properties/" + name);
              assertThat(property.isObject()).as("%s %s is documented", location, name).isTrue();
              assertDocumented(document, property, field, location + " " + name);
            });
      }
    }
  }

  private static JsonNode findKeyword(JsonNode document, JsonNode schema, String pointer) {
    return schema.at(pointer).isMissingNode() && schema.has("$ref")
        ? findKeyword(document, document.at(schema.get("$ref").asString().substring(1)), pointer)
        : schema.at(pointer);
  }
}
