package dev.ridethrough.runtime.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.security.Credentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/** Finds out whether a bootstrap server is one of our brokers or Apache Kafka. */
public final class ServerProbe {
  private static final int TIMEOUT_MILLIS = 1000;
  private static final short API_VERSIONS_KEY = 18;
  private static final int CORRELATION_ID = 0x5254_5450;

  /** The line break ends what an HTTP server reads as a malformed request line. */
  private static final byte[] CLIENT_ID = "ridethrough\r\n".getBytes(US_ASCII);

  /** The protocol of a server's reply. */
  public enum Protocol {
    HTTP,
    KAFKA,
    /** The machine has refused the connection, so nothing listens on the port. */
    NONE,
    /** The server is unreachable, or has not answered in either protocol. */
    UNKNOWN
  }

  private ServerProbe() {}

  /** Sends Kafka's ApiVersions request, over TLS if there are {@code credentials}. Blocks. */
  public static Protocol detectProtocol(Endpoint server, @Nullable Credentials credentials) {
    SocketFactory factory =
        credentials == null
            ? SocketFactory.getDefault()
            : credentials.getSslContext().getSocketFactory();
    try (Socket socket = factory.createSocket()) {
      socket.connect(new InetSocketAddress(server.host(), server.port()), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      socket.getOutputStream().write(encodeRequest());
      byte[] header = new byte[2 * Integer.BYTES];
      new DataInputStream(socket.getInputStream()).readFully(header);
      if (ByteBuffer.wrap(header).getInt(Integer.BYTES) == CORRELATION_ID) {
        return Protocol.KAFKA;
      }
      return new String(header, US_ASCII).startsWith("HTTP/") ? Protocol.HTTP : Protocol.UNKNOWN;
    } catch (ConnectException _) {
      return Protocol.NONE;
    } catch (IOException _) {
      return Protocol.UNKNOWN;
    }
  }

  /** Version 0 has an empty body, and needs no SASL authentication. */
  private static byte[] encodeRequest() {
    int headerBytes = 3 * Short.BYTES + Integer.BYTES + CLIENT_ID.length;
    return ByteBuffer.allocate(Integer.BYTES + headerBytes)
        .putInt(headerBytes)
        .putShort(API_VERSIONS_KEY)
        .putShort((short) 0)
        .putInt(CORRELATION_ID)
        .putShort((short) CLIENT_ID.length)
        .put(CLIENT_ID)
        .array();
  }
}
