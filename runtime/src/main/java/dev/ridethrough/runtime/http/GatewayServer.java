package dev.ridethrough.runtime.http;

import dev.ridethrough.core.cluster.NodeState;
import dev.ridethrough.core.gateway.GatewayNode;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.runtime.config.NodeConfig;
import dev.ridethrough.runtime.ingest.IngestRoutes;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.HttpServers;
import dev.ridethrough.runtime.node.NodeDrain;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.sink.ResultSinks;
import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import io.helidon.http.Status;
import io.helidon.webserver.WebServer;
import io.helidon.webserver.http.HttpRouting;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.util.List;

/** Runs a {@link GatewayNode} and serves the HTTP API. */
public final class GatewayServer {
  /** Planning it loads the SQL parser, which would otherwise delay the first submission. */
  private static final String WARM_UP_JOB =
      """
      name: warm_up
      source:
        name: events
        columns: {id: BIGINT, ts: TIMESTAMP}
        partition_key: id
        event_time: ts
      error_budget: 0
      queries:
        event_count:
          sql: >
            SELECT window_start, window_end, COUNT(*) AS event_count
            FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(ts), INTERVAL '1' SECOND))
            GROUP BY window_start, window_end
      """;

  private final NodeConfig config;
  private final EndpointSettings endpointSettings;
  private final NodeRuntime runtime;
  private final GatewayNode gateway;
  private final AgentCaller caller;

  private GatewayServer(NodeConfig config, List<Path> externalKafkaConfigFiles) {
    this.endpointSettings = new EndpointSettings(config, externalKafkaConfigFiles);
    this.config = config;
    this.runtime = new NodeRuntime(config, NodeIdentity.Role.GATEWAY);
    this.gateway = new GatewayNode(runtime.getEnvironment());
    this.caller = new AgentCaller(runtime);
  }

  /** Returns once the server is listening. The gateway then runs until the process exits. */
  public static void startGateway(NodeConfig config, List<Path> externalKafkaConfigFiles) {
    Thread.ofPlatform()
        .name("planner-warm-up")
        .daemon()
        .start(() -> JobPlanner.planJob(WARM_UP_JOB, new ClusterSize(1, 1)));
    new GatewayServer(config, externalKafkaConfigFiles).startServer();
  }

  private void startServer() {
    NodeRouting routing = new NodeRouting(config, this::checkReadiness, this::listGatewayUrls);
    WebServer server =
        HttpServers.startServer(
            config, builder -> routing.configureServer(builder, this::addRoutes));
    runtime.startAgent(gateway);
    new ResultSinks(endpointSettings, runtime, gateway).startSinks();
    NodeDrain.installShutdownHook(runtime, gateway.getMember(), server::stop);
  }

  private void addRoutes(HttpRouting.Builder routing) {
    IngestRoutes ingestRoutes =
        new IngestRoutes(runtime, endpointSettings, gateway.getIngestService());
    ResultRoutes resultRoutes = new ResultRoutes(caller, gateway);
    PrometheusRegistry.defaultRegistry.register(
        new GatewayMetrics(
            caller, gateway, ingestRoutes.getCounters(), resultRoutes::getSubscriberCount));
    routing
        .register(
            "/v1/jobs",
            ingestRoutes,
            resultRoutes,
            new JobRoutes(caller, gateway, runtime.getEnvironment().log()))
        .get("/v1/cluster", this::sendCluster)
        .register(new StaticRoutes());
  }

  private void sendCluster(ServerRequest request, ServerResponse response) {
    ClusterView view =
        caller.callAndRead(
            gateway::readClusterState, state -> ClusterView.fromState(config.id(), state));
    JsonResponses.sendJson(response, Status.OK_200, view);
  }

  /** The barrier fails the probe of a gateway that is cut off from the log. */
  private boolean checkReadiness() {
    return caller.readState(() -> gateway.getMember().isReady())
        && caller.callAndRead(gateway::readClusterState, _ -> gateway.getIngestService().isReady());
  }

  /** Includes failed gateways, whose dashboard pages are still open. */
  private List<String> listGatewayUrls() {
    return caller.readState(
        () ->
            gateway.getMember().getControlClient().getState().listNodes().stream()
                .map(NodeState::identity)
                .filter(node -> node.role() == NodeIdentity.Role.GATEWAY)
                .map(NodeIdentity::url)
                .toList());
  }
}
