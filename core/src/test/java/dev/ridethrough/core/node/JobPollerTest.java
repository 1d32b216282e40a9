package dev.ridethrough.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class JobPollerTest {
  private final Map<UUID, Integer> jobs = new TreeMap<>();
  private long nowMillis;
  private final Clock clock =
      new Clock() {
        @Override
        public long getEpochMillis() {
          return nowMillis;
        }

        @Override
        public long getNanos() {
          return nowMillis * 1_000_000;
        }
      };
  private final JobPoller poller =
      new JobPoller(new NodeEnvironment(null, clock, null, null, null, null, null));

  @Test
  void pollsEachOfFewJobsAtEveryWakeUp() {
    addJobs(3);
    pollJobs(-1);

    assertThat(pollJobs(-1)).containsExactly(0, 1, 2);
  }

  @Test
  void pollsOneOfManyJobsAfterAnEventOrWorkOrItsInterval() {
    addJobs(200);
    assertThat(pollJobs(7)).hasSize(200);
    poller.wakeJob(new UUID(0, 9));
    nowMillis += 59;

    assertThat(pollJobs(-1)).containsExactly(7, 9);
    assertThat(pollJobs(-1)).isEmpty();
    nowMillis++;
    assertThat(pollJobs(-1)).hasSize(200);
  }

  private void addJobs(int count) {
    for (int index = 0; index < count; index++) {
      jobs.put(new UUID(0, index), index);
    }
  }

  private List<Integer> pollJobs(int busyIndex) {
    List<Integer> indexes = new ArrayList<>();
    poller.pollJobs(
        jobs,
        index -> {
          indexes.add(index);
          return index == busyIndex ? 1 : 0;
        });
    return indexes;
  }
}
