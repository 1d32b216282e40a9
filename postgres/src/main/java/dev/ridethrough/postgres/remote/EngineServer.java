package dev.ridethrough.postgres.remote;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.runtime.result.RowDecoder;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;

/** What the {@link EngineSession}s of an engine process share. */
public record EngineServer(
    Engine engine, RowDecoder decoder, Path sourceSocket, RemoteResultSource.Cache cache) {
  /** Halts the process if {@code listener} fails, so that its parent starts another. */
  public void acceptConnections(ServerSocketChannel listener) {
    try {
      while (true) {
        SocketChannel channel = listener.accept();
        Thread.ofPlatform()
            .name("postgres-engine-requests")
            .start(() -> EngineSession.serveConnection(this, channel));
      }
    } catch (IOException e) {
      System.out.println("ending, because it cannot accept connections: " + e);
      Runtime.getRuntime().halt(1);
    }
  }
}
