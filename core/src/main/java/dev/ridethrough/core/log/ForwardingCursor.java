package dev.ridethrough.core.log;

import org.jspecify.annotations.Nullable;

/** The base class of a decorator of a {@link LogCursor}. */
public abstract class ForwardingCursor implements LogCursor {
  private final LogCursor cursor;

  protected ForwardingCursor(LogCursor cursor) {
    this.cursor = cursor;
  }

  @Override
  public @Nullable LogRecord pollRecord() {
    return cursor.pollRecord();
  }

  @Override
  public boolean mayHaveRecord() {
    return cursor.mayHaveRecord();
  }

  @Override
  public boolean hasReachedEnd() {
    return cursor.hasReachedEnd();
  }

  @Override
  public boolean isAwaitingQuorum() {
    return cursor.isAwaitingQuorum();
  }

  @Override
  public boolean isBehind() {
    return cursor.isBehind();
  }

  @Override
  public void setDelayTolerant(boolean isTolerant) {
    cursor.setDelayTolerant(isTolerant);
  }

  @Override
  public void close() {
    cursor.close();
  }
}
