package dev.ridethrough.gateway.serving;

import static dev.ridethrough.gateway.serving.ResultFixture.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.node.Agent;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.core.result.ResultStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class IndexAdmissionTest {
  private final ResultFixture fixture = new ResultFixture(1, 86_400_000);
  private final List<JobResults> jobs = new ArrayList<>();
  private IndexAdmission admission;

  @Test
  void lowersTheLimitOfOtherJobsByAnIndexUntilItsJobIsClosed() {
    fixture.cluster.startProcess("gateway", Role.GATEWAY, "rack", this::openJobs);
    JobResults emptyJob = jobs.getLast();
    long initialLimitBytes = admission.computeIndexLimitBytes(emptyJob, true);

    for (int windowCount = 1; windowCount <= 3; windowCount++) {
      fixture.publishResult(windowCount * WINDOW_MILLIS, ResultStatus.EXACT, "text");
      fixture.scheduler.runFor(1_000);
    }
    long indexBytes = jobs.getFirst().getIndexBytes();
    assertThat(indexBytes).isPositive();
    assertThat(admission.computeIndexLimitBytes(emptyJob, true))
        .isEqualTo(initialLimitBytes - indexBytes);

    jobs.removeFirst().close();
    assertThat(admission.computeIndexLimitBytes(emptyJob, true)).isEqualTo(initialLimitBytes);
  }

  /** Returns an agent that reads the results of the first job only. */
  private Agent openJobs(NodeEnvironment environment) {
    admission = new IndexAdmission(environment.memory(), jobs);
    FragmentStore fragments = new FragmentStore(environment);
    for (UUID jobId : List.of(fixture.query.jobId(), new UUID(3, 4))) {
      jobs.add(
          new JobResults(
              environment, jobId, fixture.query.plan(), fragments, admission::addIndexBytes));
    }
    return jobs.getFirst()::doWork;
  }
}
