package dev.ridethrough.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.sql.ClusterSize;
import dev.ridethrough.sql.JobPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A load without {@code --trust-times} into a job with {@code source.mode: backfill}. */
class UntrustedTimesTest extends LoadFixture {
  @BeforeEach
  void distrustTimes() {
    trustsTimes = false;
    String settings = "source:\n  mode: backfill\n  log_partitions: 1\n  max_log_size: 64MiB";
    plan = JobPlanner.planJob(JOB_FILE.replace("source:", settings), new ClusterSize(1, 1));
  }

  /** Its last 400 minutes may be wrong, and nothing in the input shows that. */
  @Test
  void declaresNoWatermark() throws IOException {
    loadFiles(writeMinutes(1_840));

    assertThat(listStoredRecords()).hasSize(1_840);
    assertThat(watermark).isNull();
  }

  @Test
  void sendsNothingOfInputThatMayExceedTheLog() throws IOException {
    Path file = writeCsv("large", ("1,1000," + "0".repeat(100) + "\n").repeat(600_000));

    assertThatThrownBy(() -> loadFiles(file)).hasMessageContaining("--trust-times");
    assertThat(batches).isEmpty();
  }

  @Test
  void resumesWithTrustedTimesAfterTheJobHasBecomeFull() throws IOException {
    Path file = writeMinutes(100);
    scriptedReplies.add(new Reply(429, "{}", Duration.ZERO));
    assertThatThrownBy(() -> loadFiles(file)).hasMessageContaining("--trust-times");

    trustsTimes = true;
    loadFiles(file);

    assertThat(listStoredRecords()).hasSize(100);
    assertThat(watermark).isNotNull();
  }

  @Test
  void namesTheOptionBeforeTheRetryTimeoutIfTheLogIsFull() throws IOException {
    Path file = writeMinutes(100);
    isLogFull = true;
    retryTimeout = Duration.ofSeconds(30);
    assertThatThrownBy(() -> loadFiles(file))
        .hasMessageContainingAll("at its limit", "--trust-times");

    isLogFull = false;
    trustsTimes = true;
    loadFiles(file);

    assertThat(listStoredRecords()).hasSize(100);
  }

  /** The input is large enough for a probe of the body size. */
  @Test
  void declaresNoWatermarkInATrustedLoadThatIsRefused() throws IOException {
    loadFiles(writeMinutes(70_000));
    Path overlapping = writeMinutes(80_000);
    trustsTimes = true;

    assertThatThrownBy(() -> loadFiles(overlapping)).hasMessageContaining("counted twice");
    assertThat(watermarkCount).hasValue(0);
  }

  private Path writeMinutes(int count) throws IOException {
    return writeCsv(
        "minutes",
        IntStream.range(0, count)
            .mapToObj(minute -> "%d,%d,\n".formatted(minute, 60_000L * minute))
            .collect(Collectors.joining()));
  }
}
