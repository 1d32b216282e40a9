package dev.ridethrough.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogCursor;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class WakingLogTest {
  /** An inherited default would silently replace the wrapped log's own method. */
  @Test
  void delegatesEveryDefaultMethod() {
    assertThat(WakingLog.class.getMethods())
        .noneMatch(method -> method.getDeclaringClass() == Log.class);
    assertThat(
            Arrays.stream(WakingLog.class.getDeclaredClasses())
                .filter(LogCursor.class::isAssignableFrom)
                .flatMap(type -> Arrays.stream(type.getMethods())))
        .isNotEmpty()
        .noneMatch(method -> method.getDeclaringClass() == LogCursor.class);
  }
}
