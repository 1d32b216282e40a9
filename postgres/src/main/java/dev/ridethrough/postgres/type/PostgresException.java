package dev.ridethrough.postgres.type;

import dev.ridethrough.gateway.serving.ServingException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error that is reported to the client. */
public final class PostgresException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresException.class);

  private final SqlState state;

  public PostgresException(SqlState state, String message) {
    super(message, null, false, false);
    this.state = state;
  }

  /** Logs {@code cause} if it is unexpected. */
  public static PostgresException fromCause(Throwable cause) {
    return switch (cause) {
      case PostgresException error -> error;
      case ServingException error ->
          new PostgresException(
              SqlState.fromErrorCode(error.getCode()), String.valueOf(error.getMessage()));
      case StackOverflowError _ ->
          SqlState.LIMIT_EXCEEDED.createError("the statement is nested too deeply");
      default -> {
        LOGGER.warn("A statement of a PostgreSQL client failed", cause);
        yield SqlState.INTERNAL_ERROR.createError("internal error: %s", cause);
      }
    };
  }

  public SqlState getState() {
    return state;
  }
}
