package dev.ridethrough.runtime.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ExpressionExecutorTest {
  @Test
  void leavesTheCarrierOfAVirtualThreadForALargeBatch() {
    CompletableFuture<Boolean> isVirtual = new CompletableFuture<>();

    Thread.startVirtualThread(
        () ->
            ExpressionExecutor.runComputation(
                ExpressionExecutor.MIN_ROW_COUNT,
                () -> isVirtual.complete(Thread.currentThread().isVirtual())));

    assertThat(isVirtual.join()).isFalse();
  }

  @Test
  void throwsTheExceptionOfTheComputation() {
    var refusal = new IllegalStateException();
    Runnable computation =
        () -> {
          throw refusal;
        };

    assertThatThrownBy(() -> ExpressionExecutor.runComputation(Integer.MAX_VALUE, computation))
        .isSameAs(refusal);
  }
}
