package dev.ridethrough.postgres;

import static dev.ridethrough.postgres.transport.Messages.readString;
import static dev.ridethrough.postgres.transport.Messages.writeMessage;

import dev.ridethrough.postgres.transport.ClientChannel;
import dev.ridethrough.postgres.transport.Messages;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.runtime.security.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Frames one connection's messages, and negotiates TLS and the login on the event loop. So a client
 * without a token gets no thread, and only a small buffer.
 */
final class LoginHandler extends ByteToMessageDecoder {
  static final int PROTOCOL_VERSION = 3 << 16;
  static final int CANCEL_REQUEST = 80_877_102;
  private static final int SSL_REQUEST = 80_877_103;
  private static final int GSS_REQUEST = 80_877_104;
  private static final int CLEARTEXT_PASSWORD = 3;
  private static final int MAX_LOGIN_MESSAGE_BYTES = 10_000;
  private static final int MAX_MESSAGE_BYTES = 256 << 10;
  private static final long LOGIN_TIMEOUT_SECONDS = 10;
  private static final String EXTENSION_PREFIX = "_pq_.";

  private final SessionHost sessions;
  private final @Nullable Credentials credentials;
  private @Nullable Map<String, String> parameters;
  private @Nullable ClientChannel client;
  private boolean isClosing;

  LoginHandler(SessionHost sessions, @Nullable Credentials credentials) {
    this.sessions = sessions;
    this.credentials = credentials;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Runnable timeoutHandler =
        () -> {
          if (client == null) {
            var _ = context.close();
          }
        };
    var timer =
        context.executor().schedule(timeoutHandler, LOGIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.channel().closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** Unlike the superclass, it does not read on while the session's queue is full. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
    try {
      if (!isClosing) {
        decodeMessage(context, input);
      }
    } catch (RuntimeException e) {
      isClosing = true;
      ByteBuf output = Unpooled.buffer();
      Messages.writeReport(output, "FATAL", PostgresException.fromCause(e));
      context.writeAndFlush(output).addListener(ChannelFutureListener.CLOSE);
    }
    if (isClosing) {
      input.skipBytes(input.readableBytes());
    }
  }

  private void decodeMessage(ChannelHandlerContext context, ByteBuf input) {
    int typeBytes = parameters == null ? 0 : 1;
    if (input.readableBytes() < typeBytes + Integer.BYTES) {
      return;
    }
    int length = input.getInt(input.readerIndex() + typeBytes);
    int minLength = parameters == null ? 2 * Integer.BYTES : Integer.BYTES;
    int maxLength = client == null ? MAX_LOGIN_MESSAGE_BYTES : MAX_MESSAGE_BYTES;
    if (length < minLength || length > maxLength) {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "a PostgreSQL message has length=%d, expected %d to %d", length, minLength, maxLength);
    }
    if (input.readableBytes() < typeBytes + length) {
      return;
    }
    char type = parameters == null ? 0 : (char) input.readUnsignedByte();
    ByteBuf body =
        Unpooled.copiedBuffer(input.skipBytes(Integer.BYTES).readSlice(length - Integer.BYTES));
    if (client != null) {
      client.addMessage(new ClientChannel.Message(type, body));
    } else if (parameters == null) {
      handleStartup(context, body, input.isReadable());
    } else if (type == 'p') {
      startSession(context, parameters, readString(body));
    } else {
      throw SqlState.PROTOCOL_VIOLATION.createError(
          "expected a password, got message type=%d", (int) type);
    }
  }

  private void handleStartup(ChannelHandlerContext context, ByteBuf body, boolean hasFurtherBytes) {
    int code = body.readInt();
    boolean hasTls = context.pipeline().get(SslHandler.class) != null;
    if (code == CANCEL_REQUEST) {
      if (body.readableBytes() == Long.BYTES) {
        sessions.cancelStatement(body.readLong());
      }
      isClosing = true;
      var _ = context.close();
    } else if (code == SSL_REQUEST && credentials != null && !hasTls) {
      if (hasFurtherBytes) {
        throw SqlState.PROTOCOL_VIOLATION.createError(
            "unencrypted data follows the request for TLS");
      }
      SSLEngine engine = credentials.getSslContext().createSSLEngine();
      engine.setUseClientMode(false);
      // With startTls, the first write is not encrypted.
      context.pipeline().addFirst(new SslHandler(engine, true));
      var _ = context.writeAndFlush(Unpooled.buffer(1).writeByte('S'));
    } else if (code == SSL_REQUEST || code == GSS_REQUEST) {
      var _ = context.writeAndFlush(Unpooled.buffer(1).writeByte('N'));
    } else if (code >> 16 != PROTOCOL_VERSION >> 16) {
      throw SqlState.NOT_SUPPORTED.createError(
          "protocol version=%d is not supported; use 3", code >> 16);
    } else if (credentials != null && !hasTls) {
      throw SqlState.TLS_REQUIRED.createError(
          "the gateway requires TLS; connect with sslmode=verify-full and sslrootcert=ca.pem");
    } else {
      handleParameters(context, code, body);
    }
  }

  private void handleParameters(ChannelHandlerContext context, int version, ByteBuf body) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String name = readString(body); !name.isEmpty(); name = readString(body)) {
      values.put(name, readString(body));
    }
    List<String> extensions =
        values.keySet().stream().filter(name -> name.startsWith(EXTENSION_PREFIX)).toList();
    extensions.forEach(values::remove);
    parameters = values;
    ByteBuf output = Unpooled.buffer();
    if (version != PROTOCOL_VERSION || !extensions.isEmpty()) {
      writeMessage(
          output,
          'v',
          message -> {
            message.writeInt(PROTOCOL_VERSION).writeInt(extensions.size());
            extensions.forEach(name -> Messages.writeString(message, name));
          });
    }
    if (credentials != null) {
      writeMessage(output, 'R', message -> message.writeInt(CLEARTEXT_PASSWORD));
    }
    var _ = context.writeAndFlush(output);
    if (credentials == null) {
      startSession(context, values, null);
    }
  }

  private void startSession(
      ChannelHandlerContext context, Map<String, String> values, @Nullable String token) {

    client = sessions.startSession(context.channel(), values, token);
  }
}
