package dev.ridethrough.runtime.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import java.lang.reflect.Method;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeferredLogTest {
  @Test
  void failsACallIfNoServerAnswers() {
    CompletableFuture<Integer> outcome = new CompletableFuture<>();
    new DeferredLog(Runnable::run, 1)
        .getBrokerCount(Callback.of(outcome::complete, outcome::completeExceptionally));
    assertThatThrownBy(outcome::join).hasMessageContaining("no bootstrap server");
  }

  /** An inherited default method would hide the delegate's implementation. */
  @Test
  void overridesEveryDefaultMethod() {
    DeferredLog log = new DeferredLog(Runnable::run, 1);
    LogCursor cursor = log.openCursor(Topics.CONTROL, 0, Log.ReadClass.CONTROL);
    assertThat(log.getClass().getMethods()).noneMatch(Method::isDefault);
    assertThat(cursor.getClass().getMethods()).noneMatch(Method::isDefault);
  }
}
