package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProducerLeaseRenewerTest {
  private final List<Runnable> waitingTasks = new ArrayList<>();
  private final AtomicInteger renewalCount = new AtomicInteger();

  @Test
  void renewsAllProducersAndThenRefusesWhileRequestThreadsAreNotScheduled() {
    ProducerLeaseRenewer renewer =
        new ProducerLeaseRenewer(waitingTasks::add, renewalCount::incrementAndGet);

    runChecks(renewer, ProducerLeaseRenewer.OVERLOAD_CHECK_COUNT);
    assertThat(renewalCount).hasValue(5);
    assertThat(renewer.isOverloaded()).isFalse();
    runChecks(renewer, 1);
    assertThat(renewer.isOverloaded()).isTrue();

    waitingTasks.forEach(Runnable::run);
    assertThat(renewer.isOverloaded()).isFalse();
  }

  @Test
  void renewsWaitingRequestUntilItIsCompleted() {
    ProducerLeaseRenewer renewer =
        new ProducerLeaseRenewer(Runnable::run, renewalCount::incrementAndGet);

    try (ProducerLeaseRenewer.Hold _ = renewer.trackRequest(renewalCount::incrementAndGet)) {
      runChecks(renewer, 20 * ProducerLeaseRenewer.RENEWAL_CHECK_COUNT);
    }
    runChecks(renewer, 100);

    assertThat(renewalCount).hasValue(20);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "40,2"})
  void renewsAfterBrokenUploadUnlessItHadStalled(int blockedCheckCount, int expectedCount) {
    ProducerLeaseRenewer renewer =
        new ProducerLeaseRenewer(Runnable::run, renewalCount::incrementAndGet);
    InputStream body =
        new InputStream() {
          @Override
          public int read() throws IOException {
            runChecks(renewer, blockedCheckCount);
            throw new IOException("connection reset");
          }
        };

    try (ProducerLeaseRenewer.Hold hold = renewer.trackRequest(renewalCount::incrementAndGet)) {
      assertThatThrownBy(() -> hold.watchBody(body).readAllBytes()).hasMessage("connection reset");
    }

    assertThat(renewalCount).hasValue(expectedCount);
  }

  private static void runChecks(ProducerLeaseRenewer renewer, int checkCount) {
    IntStream.range(0, checkCount).forEach(_ -> renewer.checkRequests());
  }
}
