package dev.ridethrough.postgres.session;

import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.postgres.engine.Settings;
import dev.ridethrough.postgres.remote.EngineClient;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.statement.StatementParser;
import dev.ridethrough.postgres.transport.ClientChannel;
import dev.ridethrough.postgres.transport.ClientChannel.Message;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.transport.Messages;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.runtime.api.ResultSource;
import dev.ridethrough.runtime.result.RowDecoder;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves one client that has logged in, on one thread, until it disconnects. */
public final class Session {
  /** An open cursor holds memory that all sessions share. */
  private static final Duration IDLE_CURSOR_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration TOKEN_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final ClientChannel channel;
  private final Login login;
  private final MessageWriter writer;
  private final SessionState state;
  private final StatementRunner runner;
  private final ExtendedProtocol extendedProtocol;
  private final Map<String, String> reportedSettings = new HashMap<>();
  private boolean isIdle;
  private boolean isSkippingToSync;

  public Session(
      EngineClient engine,
      ResultSource source,
      RowDecoder decoder,
      Login login,
      ClientChannel channel) {
    this.channel = channel;
    this.login = login;
    writer = new MessageWriter(channel::writeBytes);
    state = new SessionState(login.settings());
    runner = new StatementRunner(engine, source, decoder, login, state, writer);
    extendedProtocol = new ExtendedProtocol(runner, state, writer);
  }

  public void serveClient() {
    try {
      writer.writeMessage('R', body -> body.writeInt(0));
      writer.writeMessage('K', body -> body.writeLong(login.cancelKey()));
      reportReady();
      for (Message message = takeMessage(); message.type() != 'X'; message = takeMessage()) {
        handleMessage(message);
      }
      writer.flushMessages();
    } catch (ClientChannel.ClosedException | InterruptedException _) {
      // Nothing can be reported.
    } finally {
      state.closePortals(null);
    }
  }

  private Message takeMessage() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Message message = channel.takeMessage(TOKEN_CHECK_INTERVAL);
      try {
        if (message == null || message.type() == 'Q' || message.type() == 'E') {
          runner.source().checkToken();
        }
      } catch (ServingException e) {
        writer.writeReport("FATAL", PostgresException.fromCause(e));
        return ClientChannel.TERMINATE;
      }
      if (message != null) {
        return message;
      }
      if (state.holdsRows() && System.nanoTime() - startNanos > IDLE_CURSOR_TIMEOUT.toNanos()) {
        writer.writeReport(
            "FATAL",
            SqlState.IDLE_TIMEOUT.createError(
                "terminating connection after %d minutes idle with an open cursor",
                IDLE_CURSOR_TIMEOUT.toMinutes()));
        return ClientChannel.TERMINATE;
      }
    }
  }

  private void handleMessage(Message message) {
    if (isIdle) {
      isIdle = false;
      login.cancellation().clearRequest();
    }
    if (message.type() == 'S') {
      reportReady();
    } else if (!isSkippingToSync) {
      try {
        restartTimeout();
        dispatchMessage(message.type(), message.body());
      } catch (ClientChannel.ClosedException e) {
        throw e;
      } catch (IndexOutOfBoundsException _) {
        reportError(
            SqlState.PROTOCOL_VIOLATION.createError(
                "a message of type %c is truncated", message.type()));
      } catch (RuntimeException | StackOverflowError e) {
        reportError(PostgresException.fromCause(e));
      }
      if (message.type() == 'Q' || message.type() == 'F') {
        reportReady();
      }
    }
  }

  private void dispatchMessage(char type, ByteBuf body) {
    switch (type) {
      case 'Q' -> runSimpleQuery(Messages.readString(body));
      case 'P' -> extendedProtocol.handleParse(body);
      case 'B' -> extendedProtocol.handleBind(body);
      case 'D' -> extendedProtocol.handleDescribe(body);
      case 'E' -> extendedProtocol.handleExecute(body);
      case 'C' -> extendedProtocol.handleClose(body);
      case 'H' -> writer.flushMessages();
      default ->
          throw SqlState.PROTOCOL_VIOLATION.createError(
              "message type=%d is not supported", (int) type);
    }
  }

  private void runSimpleQuery(String sql) {
    for (Statement statement : StatementParser.parseStatements(sql)) {
      restartTimeout();
      Portal portal = runner.openPortal("", statement, List.of());
      if (portal.fields != null) {
        writer.writeRowDescription(portal.fields, _ -> false);
      }
      runner.executePortal(portal, Long.MAX_VALUE);
    }
  }

  private void restartTimeout() {
    login.cancellation().startTimeout(state.getSettings().getStatementTimeout());
  }

  private void reportError(PostgresException error) {
    state.failTransaction();
    isSkippingToSync = true;
    writer.writeReport("ERROR", error);
    writer.flushMessages();
  }

  private void reportReady() {
    state.endImplicitTransaction();
    for (String name : Settings.REPORTED_NAMES) {
      String value = state.getSettings().getValue(name);
      if (!value.equals(reportedSettings.put(name, value))) {
        writer.writeMessage(
            'S', body -> Messages.writeString(Messages.writeString(body, name), value));
      }
    }
    writer.writeMessage('Z', body -> body.writeByte(state.getStatus().code));
    writer.flushMessages();
    isIdle = true;
    isSkippingToSync = false;
  }
}
