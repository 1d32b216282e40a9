package dev.ridethrough.runtime.ingest;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.deduplication.RegisteredLoads;
import dev.ridethrough.gateway.deduplication.StoredLoad;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LoadSummary;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.runtime.api.RequestMemory;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.LoadSheddingHandler;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** The opaque routes through which {@code ridethrough ingest} reads and registers loads. */
record LoadRoutes(
    IngestClient client, Function<ServerRequest, UUID> jobIdResolver, MemoryPool pool) {
  private static final RequestMemory SUMMARY_MEMORY =
      new RequestMemory("load summaries", 0.2, 4 << 20);

  void addRoutes(Router router) {
    router
        .addRoute(GET, "/v1/jobs/{job}/load", this::sendLoad)
        .addRoute(
            GET,
            "/v1/jobs/{job}/loads",
            LoadSheddingHandler.wrapWithReservation(
                SUMMARY_MEMORY, pool, this::sendRegisteredLoads))
        .addRoute(POST, "/v1/jobs/{job}/loads", this::registerLoad);
  }

  private void sendLoad(ServerRequest request, ServerResponse response) {
    UUID jobId = jobIdResolver.apply(request);
    String producerId = requireNonNullElse(request.parseParameters().findText("producer_id"), "");
    StoredLoad load =
        client.callService((service, callback) -> service.readLoad(jobId, producerId, callback));
    JsonResponses.sendJson(response, HttpResponseStatus.OK, Map.of("load", load.encodeLoad()));
  }

  private void sendRegisteredLoads(ServerRequest request, ServerResponse response)
      throws IOException {
    UUID jobId = jobIdResolver.apply(request);
    RegisteredLoads loads =
        client.callService((service, callback) -> service.readRegisteredLoads(jobId, callback));
    JsonResponses.streamJson(response, HttpResponseStatus.OK, Map.of("loads", loads.encodeLoads()));
  }

  private void registerLoad(ServerRequest request, ServerResponse response) throws IOException {
    LedgerCommand.RegisterLoad command = parseRegistration(request);
    UUID jobId = jobIdResolver.apply(request);
    client.<IngestStatus>callService(
        (service, callback) -> service.registerLoad(jobId, command, callback));
    response.sendNoContent();
  }

  private static LedgerCommand.RegisterLoad parseRegistration(ServerRequest request)
      throws IOException {
    byte[] body = request.readAuthorizedBody(LoadSummary.MAX_ENCODED_BYTES);
    try {
      LoadSummary summary = LoadSummary.readFrom(new ByteReader(body));
      ProducerHeaderParser.checkId(summary.producerId());
      return new LedgerCommand.RegisterLoad(
          Long.parseUnsignedLong(
              requireNonNullElse(request.parseParameters().findText("registration_count"), "")),
          summary);
    } catch (FormatException | NumberFormatException e) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "the request needs registration_count and the summary of a load: " + e.getMessage());
    }
  }
}
