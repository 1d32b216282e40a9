package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.ingest.SourceIngest;
import dev.ridethrough.gateway.source.SourceProgress;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.http.Handler;
import dev.ridethrough.runtime.http.JobPrecondition;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.kafka.KafkaErrors;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/jobs/{job}/source/reset}, which resumes a paused Kafka source. */
final class SourceResetHandler implements Handler {
  private static final int MAX_BODY_BYTES = 256 << 10;

  /** {@code lastGap} is null if this reset has skipped nothing. */
  private record ResponseBody(String topicId, int resetCount, @Nullable String lastGap) {}

  private final IngestClient client;
  private final EndpointSettings settings;
  private final Function<String, JobState> jobFinder;

  SourceResetHandler(
      IngestClient client, EndpointSettings settings, Function<String, JobState> jobFinder) {
    this.client = client;
    this.settings = settings;
    this.jobFinder = jobFinder;
  }

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    SourceResetRequest resetRequest =
        SourceResetRequest.parseBody(request.readAuthorizedBody(MAX_BODY_BYTES));
    JobState job = jobFinder.apply(request.getPathParameter("job"));
    JobPrecondition.fromRequest(request).checkJob(job);
    if (job.getPlan().source().kafka() == null) {
      throw SourceResetPlanner.createConflict(
          "job=%s has no Kafka source".formatted(job.getPlan().name()));
    }
    SourceProgress progress = callSource(job, SourceIngest::readProgress);
    checkPreconditions(resetRequest, progress);
    SourceReset reset = planReset(resetRequest, progress);
    SourceProgress next =
        callSource(job, (source, callback) -> source.resetSource(reset, callback));
    if (next.binding().lastResetId() != reset.id()) {
      throw SourceResetPlanner.createConflict("another reset came first; see the job's status");
    }
    JsonResponses.sendJson(
        response,
        HttpResponseStatus.OK,
        new ResponseBody(
            next.binding().topic().topicId(), next.binding().resetCount(), reset.gap()));
  }

  private static void checkPreconditions(SourceResetRequest request, SourceProgress progress) {
    int resetCount = progress.binding().resetCount();
    if (request.resetCount() != null && request.resetCount() != resetCount) {
      throw SourceResetPlanner.createConflict(
          "the source has reset_count=%d, but the request expects %d"
              .formatted(resetCount, request.resetCount()));
    }
    if (!progress.hasError()) {
      throw SourceResetPlanner.createConflict(
          "the job has no source_error, so its source needs no reset");
    }
  }

  private SourceReset planReset(SourceResetRequest request, SourceProgress progress) {
    String topicName = progress.getEndpoint().topic();
    try {
      KafkaClientSettings clientSettings =
          settings
              .chooseSettings(progress.getEndpoint())
              .raiseTimeouts(SourceFetchLimits.INITIAL_TIMEOUT);
      try (SourceTopic topic = new SourceTopic(clientSettings, topicName)) {
        SourceReset reset = SourceResetPlanner.planReset(request, progress, topic);
        SourceTopic.checkBootstrapServers(
            clientSettings, topicName, reset.topic().identity().clusterId());
        return reset;
      }
    } catch (KafkaException | CompletionException | ConfigurationException e) {
      throw new ProblemException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "cannot get the offsets of topic=%s, so nothing was reset: %s"
              .formatted(topicName, KafkaErrors.describeCauses(e)));
    }
  }

  private SourceProgress callSource(
      JobState job, BiConsumer<SourceIngest, Callback<SourceProgress>> call) {
    return client.callService(
        (service, callback) ->
            service
                .findSource(job.getId())
                .ifPresentOrElse(
                    source -> call.accept(source, callback),
                    () ->
                        callback.handleFailure(
                            new IllegalStateException(
                                "the gateway has not read the job's ledger yet"))));
  }
}
