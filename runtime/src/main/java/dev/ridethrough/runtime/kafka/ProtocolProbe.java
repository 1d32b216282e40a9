package dev.ridethrough.runtime.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Finds a bootstrap server that speaks Kafka's protocol. Kafka's own clients take the first four
 * bytes of any reply as its size and allocate it, which for "HTTP" is 1.2 GB.
 */
final class ProtocolProbe {
  private static final int MAX_RESPONSE_BYTES = 64 << 10;
  private static final long POLL_TIMEOUT_MILLIS = 100;

  private final Selector selector;
  private final Set<String> requestedConnectionIds = new HashSet<>();
  private final Map<String, String> serversByConnectionId = new HashMap<>();
  private String failure = "no response within the timeout";

  private ProtocolProbe(Selector selector) {
    this.selector = selector;
  }

  /** Returns the first server that responds, or throws {@link KafkaException}. */
  static String findServer(Map<String, Object> adminProperties) {
    // A broker lists its versions before authentication, and SASL has no limit for a reply either.
    adminProperties.computeIfPresent(
        AdminClientConfig.SECURITY_PROTOCOL_CONFIG,
        (_, protocol) -> protocol.toString().toUpperCase(Locale.ROOT).replace("SASL_", ""));
    AdminClientConfig config = new AdminClientConfig(adminProperties);
    LogContext logContext = new LogContext();
    try (Metrics metrics = new Metrics();
        Selector selector =
            new Selector(
                MAX_RESPONSE_BYTES,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "probe",
                Map.of(),
                /* metricsPerConnection= */ false,
                ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
                logContext)) {
      ProtocolProbe probe = new ProtocolProbe(selector);
      config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG).forEach(probe::connectServer);
      return probe.awaitResponse(config.getInt(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG));
    }
  }

  private void connectServer(String server) {
    try {
      for (InetAddress address : InetAddress.getAllByName(Utils.getHost(server))) {
        connectAddress(server, new InetSocketAddress(address, Utils.getPort(server)));
      }
    } catch (IOException e) {
      failure = "server=%s: %s".formatted(server, e);
    }
  }

  private void connectAddress(String server, InetSocketAddress address) {
    String id = Integer.toString(serversByConnectionId.size());
    try {
      selector.connect(
          id, address, Selectable.USE_DEFAULT_BUFFER_SIZE, Selectable.USE_DEFAULT_BUFFER_SIZE);
      serversByConnectionId.put(id, server);
    } catch (IOException e) {
      failure = "server=%s: %s".formatted(server, e);
    }
  }

  private String awaitResponse(long timeoutMillis) {
    long deadlineMillis = Time.SYSTEM.hiResClockMs() + timeoutMillis;
    while (!serversByConnectionId.isEmpty() && Time.SYSTEM.hiResClockMs() < deadlineMillis) {
      if (Thread.interrupted()) {
        throw new InterruptException("the probe of the bootstrap servers was interrupted");
      }
      try {
        selector.poll(POLL_TIMEOUT_MILLIS);
      } catch (IOException e) {
        throw new KafkaException(e);
      }
      for (var response : selector.completedReceives()) {
        if (serversByConnectionId.get(response.source()) instanceof String server) {
          return server;
        }
      }
      selector
          .disconnected()
          .forEach(
              (id, state) ->
                  failure =
                      "server=%s: %s"
                          .formatted(
                              serversByConnectionId.remove(id),
                              state.exception() == null
                                  ? "it is unreachable or speaks another protocol; check the port"
                                      + " and security.protocol"
                                  : KafkaErrors.describeCauses(state.exception())));
      for (String id : serversByConnectionId.keySet()) {
        // A channel accepts a request only after its TLS handshake.
        if (selector.isChannelReady(id) && requestedConnectionIds.add(id)) {
          sendRequest(id);
        }
      }
    }
    throw new KafkaException("no bootstrap server responds as a Kafka broker: " + failure);
  }

  private void sendRequest(String connectionId) {
    short version = 0;
    RequestHeader header = new RequestHeader(ApiKeys.API_VERSIONS, version, "ridethrough", 0);
    selector.send(
        new NetworkSend(
            connectionId, new ApiVersionsRequest.Builder().build(version).toSend(header)));
  }
}
