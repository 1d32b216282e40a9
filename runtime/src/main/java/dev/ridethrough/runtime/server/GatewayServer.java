package dev.ridethrough.runtime.server;

import dev.ridethrough.core.control.NodeState;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.runtime.api.GatewayApi;
import dev.ridethrough.runtime.api.ResultApi;
import dev.ridethrough.runtime.http.NettyHttpServer;
import dev.ridethrough.runtime.http.NettyHttpServer.Limits;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.routes.ClusterRoutes;
import dev.ridethrough.runtime.http.routes.JobRoutes;
import dev.ridethrough.runtime.http.routes.ResultRoutes;
import dev.ridethrough.runtime.http.routes.StaticRoutes;
import dev.ridethrough.runtime.http.routes.StreamRoutes;
import dev.ridethrough.runtime.http.routes.TokenRoutes;
import dev.ridethrough.runtime.http.server.NodeRouting;
import dev.ridethrough.runtime.ingest.AcceptQueueMonitor;
import dev.ridethrough.runtime.ingest.IngestRoutes;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeDrain;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.result.ResultStreamer;
import dev.ridethrough.runtime.sink.ResultSinks;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link GatewayNode} and serves the HTTP API. */
public final class GatewayServer {
  /** A connection's thread and buffers, with the request of an idle stream. */
  private static final long CONNECTION_BYTES = 32 << 10;

  /** Four TLS records. */
  private static final long TLS_BUFFER_BYTES = 64 << 10;

  /** More than streams may reserve, so that they leave connections for other requests. */
  private static final double CONNECTION_POOL_SHARE = 0.7;

  /** These threads only copy bytes and run TLS. */
  private static final int MAX_HTTP_THREAD_COUNT = 8;

  private final NodeConfig config;
  private final EndpointSettings endpointSettings;
  private final NodeRuntime runtime;
  private final GatewayNode gateway;
  private final AgentCaller caller;

  private final Future<?> warmUp;

  private GatewayServer(NodeConfig config, List<Path> externalKafkaConfigFiles, Future<?> warmUp) {
    this.config = config;
    this.runtime = new NodeRuntime(config, NodeIdentity.Role.GATEWAY);
    this.endpointSettings =
        new EndpointSettings(config.bootstrapServers(), externalKafkaConfigFiles);
    this.gateway = new GatewayNode(runtime.getEnvironment());
    this.caller = new AgentCaller(runtime);

    this.warmUp = warmUp;
    gateway.getIngestService().setWarmUpCheck(warmUp::isDone);
  }

  /**
   * Returns once the server is listening. The gateway then runs until the process exits, and is not
   * ready before {@code warmUp} is done.
   *
   * @param adapterStarter starts the servers of further protocols
   */
  public static void startGateway(
      NodeConfig config,
      List<Path> externalKafkaConfigFiles,
      @Nullable Path revocationDirectory,
      Future<?> warmUp,
      Consumer<GatewayApi> adapterStarter) {
    new GatewayServer(config, externalKafkaConfigFiles, warmUp)
        .startServer(revocationDirectory, adapterStarter);
  }

  private void startServer(
      @Nullable Path revocationDirectory, Consumer<GatewayApi> adapterStarter) {

    IngestRoutes ingestRoutes =
        new IngestRoutes(
            runtime,
            endpointSettings,
            gateway.getIngestService(),
            name -> caller.callAgent(callback -> gateway.findJob(name, callback)));
    GatewayApi api = createApi(revocationDirectory);
    NodeRouting routing =
        new NodeRouting(config, this::checkReadiness, this::listGatewayUrls, api.authenticator());
    adapterStarter.accept(api);
    int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_HTTP_THREAD_COUNT);
    NettyHttpServer server =
        routing.startServer(
            createRouter(api, ingestRoutes), new Limits(threadCount, getMaxConnectionCount()));
    ingestRoutes.startTasks();
    runtime.startAgent(gateway);
    AcceptQueueMonitor.startMonitor(config.listen().resolveAddress(), this::renewAllProducers);
    new ResultSinks(endpointSettings, runtime, gateway).startSinks();
    NodeDrain.installShutdownHook(
        runtime,
        gateway.getMember(),
        () -> {
          server.close();
          ingestRoutes.stopTasks();
        });
  }

  private void renewAllProducers() {
    var _ =
        runtime.supplyAsync(
            () -> {
              gateway.getIngestService().renewAllProducers();
              return true;
            });
  }

  private GatewayApi createApi(@Nullable Path revocationDirectory) {
    int maxStreamCount =
        (int) (getMaxConnectionCount() * ResultApi.STREAM_POOL_SHARE / CONNECTION_POOL_SHARE);
    return GatewayApi.createApi(
        config,
        runtime,
        gateway,
        endpointSettings,
        new ResultApi.StreamLimits(getConnectionBytes(), maxStreamCount),
        revocationDirectory);
  }

  private Router createRouter(GatewayApi api, IngestRoutes ingestRoutes) {
    ResultStreamer streamer =
        new ResultStreamer(runtime.getEnvironment().memory(), api.results()::createRecordSource);
    PrometheusRegistry.defaultRegistry.register(
        new GatewayMetrics(
            caller, gateway, ingestRoutes.getCounters(), api.results()::getStreamCount));
    Router router = new Router();
    ingestRoutes.addRoutes(router);
    new ResultRoutes(api.results(), streamer).addRoutes(router);
    new StreamRoutes(api.results(), streamer).addRoutes(router);
    new JobRoutes(api.jobs(), api.status()).addRoutes(router);
    new ClusterRoutes(api.cluster()).addRoutes(router);
    new TokenRoutes(api.tokens()).addRoutes(router);
    StaticRoutes.addRoutes(router);
    return router;
  }

  private int getMaxConnectionCount() {
    long capacityBytes = runtime.getEnvironment().memory().getCapacityBytes();
    return (int)
        Math.min(
            Limits.getSystemConnectionLimit(),
            capacityBytes * CONNECTION_POOL_SHARE / getConnectionBytes());
  }

  private long getConnectionBytes() {
    return CONNECTION_BYTES + (config.credentials() == null ? 0 : TLS_BUFFER_BYTES);
  }

  /** The barrier fails the probe of a gateway that is cut off from the log. */
  private boolean checkReadiness() {
    return warmUp.isDone()
        && caller.readState(() -> gateway.getMember().isReady())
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
