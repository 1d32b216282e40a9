package dev.ridethrough.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobLifetime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JobExpiryTest {
  private final ControlTopic topic = new ControlTopic();

  @BeforeEach
  void submitJobs() {
    topic.submitJob("permanent", 1, 1);
    topic.lifetime = new JobLifetime(60_000, false);
    topic.submitJob("temporary", 1, 1);
  }

  @Test
  void deletesOnlyTemporaryJobAfterItsTimeToLive() {
    for (int tickCount = 0; tickCount < 59; tickCount++) {
      topic.appendTick();
    }
    assertThat(topic.state.listUserJobs()).hasSize(2);
    long version = topic.state.getVersion();

    topic.appendTick();

    assertThat(topic.state.listJobs()).map(job -> job.getPlan().name()).containsOnly("permanent");
    assertThat(topic.state.getVersion()).isGreaterThan(version);
  }

  @Test
  void keepsJobAcrossClockSteps() {
    for (long stepMillis : new long[] {86_400_000, -86_400_000, 86_400_000}) {
      topic.timeMillis += stepMillis;
      topic.appendTick();
    }

    assertThat(topic.state.findJob("temporary").getTimeToLiveMillis()).isEqualTo(50_000);
  }

  @Test
  void restoresRemainingTimeFromSnapshot() {
    topic.appendTick();
    ClusterState restored = new ClusterState();

    restored.restoreSnapshot(
        ClusterSnapshot.decodeSnapshot(topic.state.createSnapshot().encodeSnapshot()));

    assertThat(restored.findJob("temporary").getTimeToLiveMillis()).isEqualTo(59_000);
    assertThat(restored.findJob("permanent").getTimeToLiveMillis()).isNull();
  }
}
