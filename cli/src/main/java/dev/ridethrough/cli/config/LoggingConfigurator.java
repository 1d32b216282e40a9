package dev.ridethrough.cli.config;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.util.FileSize;
import java.util.List;

/**
 * Logs to standard error, or to the rotated file that {@link #LOG_FILE_VARIABLE} names. The system
 * property {@code logback.configurationFile} replaces this configuration.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  public static final String LOG_FILE_VARIABLE = "RIDETHROUGH_LOG_FILE";

  /** These warn many times a second while a peer is down, which they recover from unaided. */
  private static final List<String> RETRYING_LOGGERS =
      List.of("org.apache.kafka.clients", "io.microraft");

  /** Logs an error at every retry of an admin call for a topic that has been deleted. */
  private static final String LEADER_LOOKUP_LOGGER =
      "org.apache.kafka.clients.admin.internals.PartitionLeaderStrategy";

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern("%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n");
    encoder.start();

    String logFile = System.getenv(LOG_FILE_VARIABLE);
    OutputStreamAppender<ILoggingEvent> appender =
        logFile == null ? createConsoleAppender() : createFileAppender(context, logFile);
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.addFilter(new RepeatedMessageFilter(LEADER_LOOKUP_LOGGER));
    appender.start();

    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(appender);
    context.getLogger("dev.ridethrough").setLevel(Level.INFO);
    RETRYING_LOGGERS.forEach(name -> context.getLogger(name).setLevel(Level.ERROR));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static OutputStreamAppender<ILoggingEvent> createConsoleAppender() {
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setTarget("System.err");
    return appender;
  }

  private static OutputStreamAppender<ILoggingEvent> createFileAppender(
      LoggerContext context, String logFile) {
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setContext(context);
    appender.setFile(logFile);

    FixedWindowRollingPolicy rollingPolicy = new FixedWindowRollingPolicy();
    rollingPolicy.setContext(context);
    rollingPolicy.setParent(appender);
    rollingPolicy.setFileNamePattern(logFile + ".%i");
    rollingPolicy.setMaxIndex(2);
    rollingPolicy.start();
    appender.setRollingPolicy(rollingPolicy);

    SizeBasedTriggeringPolicy<ILoggingEvent> triggeringPolicy = new SizeBasedTriggeringPolicy<>();
    triggeringPolicy.setContext(context);
    triggeringPolicy.setMaxFileSize(FileSize.valueOf("20MB"));
    triggeringPolicy.start();
    appender.setTriggeringPolicy(triggeringPolicy);
    return appender;
  }
}
