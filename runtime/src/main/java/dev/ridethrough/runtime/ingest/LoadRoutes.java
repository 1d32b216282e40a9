package dev.ridethrough.runtime.ingest;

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
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;

/** The opaque routes through which {@code ridethrough ingest} reads and registers loads. */
record LoadRoutes(
    IngestClient client, Function<ServerRequest, UUID> jobIdResolver, MemoryPool pool) {
  private static final RequestMemory SUMMARY_MEMORY =
      new RequestMemory("load summaries", 0.2, 4 << 20);

  void addRoutes(HttpRules rules) {
    rules
        .get("/{job}/load", this::sendLoad)
        .get(
            "/{job}/loads",
            LoadSheddingHandler.wrapWithReservation(
                SUMMARY_MEMORY, pool, this::sendRegisteredLoads))
        .post("/{job}/loads", this::registerLoad);
  }

  private void sendLoad(ServerRequest request, ServerResponse response) {
    UUID jobId = jobIdResolver.apply(request);
    String producerId = request.query().first("producer_id").orElse("");
    StoredLoad load =
        client.callService((service, callback) -> service.readLoad(jobId, producerId, callback));
    JsonResponses.sendJson(response, Status.OK_200, Map.of("load", load.encodeLoad()));
  }

  private void sendRegisteredLoads(ServerRequest request, ServerResponse response)
      throws IOException {
    UUID jobId = jobIdResolver.apply(request);
    RegisteredLoads loads =
        client.callService((service, callback) -> service.readRegisteredLoads(jobId, callback));
    JsonResponses.streamJson(response, Status.OK_200, Map.of("loads", loads.encodeLoads()));
  }

  private void registerLoad(ServerRequest request, ServerResponse response) throws IOException {
    LedgerCommand.RegisterLoad command = parseRegistration(request);
    UUID jobId = jobIdResolver.apply(request);
    client.<IngestStatus>callService(
        (service, callback) -> service.registerLoad(jobId, command, callback));
    response.status(Status.NO_CONTENT_204).send();
  }

  private static LedgerCommand.RegisterLoad parseRegistration(ServerRequest request)
      throws IOException {
    byte[] body = request.content().inputStream().readNBytes(LoadSummary.MAX_ENCODED_BYTES);
    try {
      LoadSummary summary = LoadSummary.readFrom(new ByteReader(body));
      ProducerHeaderParser.checkId(summary.producerId());
      return new LedgerCommand.RegisterLoad(
          Long.parseUnsignedLong(request.query().first("registration_count").orElse("")), summary);
    } catch (FormatException | NumberFormatException e) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "the request needs registration_count and the summary of a load: " + e.getMessage());
    }
  }
}
