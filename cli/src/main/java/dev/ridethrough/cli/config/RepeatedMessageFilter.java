package dev.ridethrough.cli.config;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Passes each distinct message of one logger once in each minute of the clock. */
final class RepeatedMessageFilter extends Filter<ILoggingEvent> {
  private final String loggerName;
  private final Set<String> loggedMessages = new HashSet<>();
  private long epochMinute;

  RepeatedMessageFilter(String loggerName) {
    this.loggerName = loggerName;
  }

  @Override
  public FilterReply decide(ILoggingEvent event) {
    return event.getLoggerName().equals(loggerName) && !recordMessage(event)
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }

  /** Returns whether the message is new in the event's minute. */
  private synchronized boolean recordMessage(ILoggingEvent event) {
    long eventMinute = TimeUnit.MILLISECONDS.toMinutes(event.getTimeStamp());
    if (eventMinute != epochMinute) {
      epochMinute = eventMinute;
      loggedMessages.clear();
    }
    return loggedMessages.add(event.getFormattedMessage());
  }
}
