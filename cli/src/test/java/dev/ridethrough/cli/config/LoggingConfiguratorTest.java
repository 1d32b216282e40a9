package dev.ridethrough.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.spi.FilterReply;
import org.apache.kafka.clients.admin.internals.PartitionLeaderStrategy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoggingConfiguratorTest {
  private final LoggerContext context = new LoggerContext();

  @BeforeEach
  void configureLogging() {
    new LoggingConfigurator().configure(context);
  }

  @Test
  void logsEachUnknownTopicOnceAMinute() {
    assertThat(isLogged(PartitionLeaderStrategy.class, "input", 0)).isTrue();
    assertThat(isLogged(PartitionLeaderStrategy.class, "ledger", 100)).isTrue();
    assertThat(isLogged(PartitionLeaderStrategy.class, "input", 59_999)).isFalse();
    assertThat(isLogged(PartitionLeaderStrategy.class, "input", 60_000)).isTrue();
    assertThat(isLogged(PartitionLeaderStrategy.class, "input", 60_100)).isFalse();
  }

  @Test
  void logsTheRepeatsOfOtherLoggers() {
    assertThat(isLogged(LoggingConfigurator.class, "input", 0)).isTrue();
    assertThat(isLogged(LoggingConfigurator.class, "input", 0)).isTrue();
  }

  private boolean isLogged(Class<?> source, String topic, long epochMillis) {
    LoggingEvent event =
        new LoggingEvent(
            "", context.getLogger(source), Level.ERROR, "unknown {}", null, new Object[] {topic});
    event.setTimeStamp(epochMillis);
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    return root.iteratorForAppenders().next().getFilterChainDecision(event) != FilterReply.DENY;
  }
}
