package dev.ridethrough.worker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.merge.MergeMessage;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.core.plan.JobPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobFailureTest extends WorkerFixture {
  private static final String COUNT_QUERY = formatQuery("", "COUNT(*) AS n", "'1' SECOND");

  private final List<Throwable> failures = new ArrayList<>();

  JobFailureTest() {
    addWorkers(2, 1 << 30);
    workers.forEach(worker -> worker.getAgent().setJobFailureListener(failures::add));
  }

  /** The larger result is built on the background thread. */
  @ParameterizedTest
  @ValueSource(ints = {10, 25_000})
  void suspendsOnlyJobWhoseResultBuildThrows(int groupCount) {
    String text =
        formatJob(
            "failing",
            4,
            "",
            formatQuery(", id", "EXTRACT(MINUTE FROM MAX(ts)) AS n", "'1' SECOND"));
    String json = new String(JsonCodec.encodeValue(1, planJob(text)), UTF_8);
    JobState failing =
        submitJob(
            text,
            JsonCodec.decodeValue(
                1, json.replace("MINUTE_OF_HOUR", "UNKNOWN_FIELD").getBytes(UTF_8), JobPlan.class));
    JobState healthy = submitJob(formatJob("healthy", 4, "", COUNT_QUERY));

    for (JobState job : List.of(failing, healthy)) {
      ingestRows(job, groupCount, id -> List.of(id, 1L, 5_000L));
      closeWindows(job, 6_000);
      scheduler.runFor(6_000);
    }

    assertThat(fetchStatus(failing).suspensionReason())
        .contains("failed on worker-", "UNKNOWN_FIELD");
    assertThat(failing.getFinishedEnds(0).containsTime(6_000)).isFalse();
    assertThat(listResults(failing, 0)).isEmpty();
    assertThat(getFirstValue(listResults(healthy, 0).getFirst())).isEqualTo(groupCount);
    assertThat(fetchStatus(healthy).suspensionReason()).isNull();

    this.<UUID>callGateway(callback -> gateway.deleteJob("failing", callback));
    scheduler.runFor(1_000);
    failures.clear();
    scheduler.runFor(30_000);
    assertThat(failures).isEmpty();
    assertThat(workers)
        .allSatisfy(
            worker ->
                assertThat(worker.getMemoryPool().getReservedBytesByOwner())
                    .containsOnlyKeys("job healthy"));
  }

  @Test
  void suspendsJobWhosePlanIsUnsupported() {
    String text = formatJob("job", 4, "", COUNT_QUERY);
    String json =
        new String(JsonCodec.encodeValue(1, planJob(text)), UTF_8)
            .replace("\"project\"", "\"window_bounds\"");

    JobState job = submitJob(text, JsonCodec.decodeValue(1, json.getBytes(UTF_8), JobPlan.class));
    scheduler.runFor(6_000);

    assertThat(fetchStatus(job).suspensionReason()).contains("a root node other than Project");
  }

  @Test
  void resumesWithinSecondsAfterMessageHandlerThrows() {
    JobState job = submitJob(formatJob("job", 4, "", COUNT_QUERY));
    ingestRows(job, 100, id -> List.of(id, 1L, 5_000L));
    byte[] malformedHints =
        new MergeMessage.Hints(job.getId(), null, 0, new byte[1]).encodeMessage();

    workers
        .getFirst()
        .sendMessage(
            workers.getLast().getIdentity().address(), Transport.Channel.MERGE, malformedHints);
    closeWindows(job, 6_000);
    scheduler.runFor(10_000);

    assertThat(failures).hasSize(1);
    assertThat(getFirstValue(listResults(job, 0).getFirst())).isEqualTo(100);
    assertThat(fetchStatus(job).suspensionReason()).isNull();
  }
}
