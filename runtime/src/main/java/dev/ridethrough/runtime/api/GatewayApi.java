package dev.ridethrough.runtime.api;

import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.node.AgentCaller;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.security.Credentials;
import dev.ridethrough.runtime.security.RevocationDirectory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a gateway, for the adapter of any protocol.
 *
 * <p>Every operation checks the rights of its {@link Principal}, and passes the barriers that make
 * it linearizable. Reads of results also reserve their memory. A refusal is a {@code
 * ServingException} with an {@code ErrorCode}. Calls block, so an adapter makes them on a virtual
 * thread, and never on the event loop.
 */
public record GatewayApi(
    JobApi jobs,
    StatusApi status,
    ResultApi results,
    ClusterApi cluster,
    TokenApi tokens,
    Authenticator authenticator) {
  /** Without a {@code revocationDirectory}, it uses one in the credentials directory. */
  public static GatewayApi createApi(
      NodeConfig config,
      NodeRuntime runtime,
      GatewayNode gateway,
      EndpointSettings endpointSettings,
      ResultApi.StreamLimits streamLimits,
      @Nullable Path revocationDirectory) {
    AgentCaller caller = new AgentCaller(runtime);
    NodeEnvironment environment = runtime.getEnvironment();
    TokenApi tokens =
        new TokenApi(
            caller,
            gateway,
            config.credentials() instanceof Credentials credentials
                ? new RevocationDirectory(
                    Objects.requireNonNullElse(
                        revocationDirectory, credentials.getDirectory().resolve("revoked")))
                : null);
    return new GatewayApi(
        new JobApi(
            caller,
            gateway,
            new JobSubmitter(caller, gateway, environment.log(), endpointSettings)),
        new StatusApi(caller, gateway),
        new ResultApi(caller, gateway, environment.memory(), streamLimits),
        new ClusterApi(config, runtime, gateway),
        tokens,
        new Authenticator(
            config.credentials(),
            tokens.startRevocationSynchronizer(),
            tokens::getRestoreId,
            () ->
                caller.callAgent(
                    Duration.ofMillis(ResultService.BARRIER_TIMEOUT_MILLIS),
                    gateway::readClusterState)));
  }
}
