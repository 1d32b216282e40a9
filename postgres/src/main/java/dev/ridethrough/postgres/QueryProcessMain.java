package dev.ridethrough.postgres;

import dev.ridethrough.postgres.remote.ChildProcess;
import dev.ridethrough.postgres.remote.EngineProcess;
import io.netty.channel.socket.nio.NioServerDomainSocketChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** The program of a {@link QueryProcess}. */
public final class QueryProcessMain {
  static final String SOURCE_SOCKET = "results";

  private QueryProcessMain() {}

  /** Takes the components of {@link QueryLimits}. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = ChildProcess.getOwnDirectory();
    Path sourceSocket = directory.resolve(SOURCE_SOCKET);
    List<String> engineArguments = new ArrayList<>(List.of(arguments));
    engineArguments.add(sourceSocket.toString());
    ChildProcess child =
        new ChildProcess(
            new ChildProcess.Program(
                List.of(),
                QueryLimits.parseArguments(arguments).memoryBytes(),
                EngineProcessMain.class.getName(),
                engineArguments),
            Objects.requireNonNull(directory.getParent()),
            _ -> () -> {},
            line -> System.out.println("engine process: " + line));
    FutureTask<Void> engineStart =
        new FutureTask<>(
            () -> {
              child.openChannel().close();
              return null;
            });
    Thread.ofPlatform().daemon().start(engineStart);
    Listener.startListener(
        NioServerDomainSocketChannel.class,
        ChildProcess.getOwnAddress(),
        null,
        new SessionPool(new EngineProcess(child), sourceSocket));
    try {
      engineStart.get();
    } catch (ExecutionException e) {
      // The gateway then refuses the login, so that the client tries its next host.
      System.out.println("cannot start the engine process: " + e.getCause());
      Runtime.getRuntime().halt(1);
    }
    ChildProcess.serveUntilParentEnds();
  }
}
