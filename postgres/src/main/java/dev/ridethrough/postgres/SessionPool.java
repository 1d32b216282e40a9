package dev.ridethrough.postgres;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.postgres.engine.Cancellation;
import dev.ridethrough.postgres.engine.Settings;
import dev.ridethrough.postgres.remote.EngineClient;
import dev.ridethrough.postgres.remote.EngineProcess;
import dev.ridethrough.postgres.remote.RemoteResultSource;
import dev.ridethrough.postgres.session.Login;
import dev.ridethrough.postgres.session.Session;
import dev.ridethrough.postgres.transport.ClientChannel;
import dev.ridethrough.runtime.result.RowDecoder;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs the sessions of the query process, each on a thread of its own. */
final class SessionPool implements SessionHost {
  private static final Set<String> LOGIN_PARAMETERS =
      Set.of("user", "database", "options", SessionRelay.SOURCE_KEY_PARAMETER);
  private static final Pattern OPTION =
      Pattern.compile("(?:-c\\s*|--)([\\w.]+)=((?:\\\\.|[^\\s\\\\])*+)");

  private final EngineProcess engine;
  private final Path sourceSocket;
  private final MemoryPool pool = new MemoryPool(Runtime.getRuntime().maxMemory());
  private final RowDecoder decoder = new RowDecoder(pool);
  private final RemoteResultSource.Cache cache = new RemoteResultSource.Cache(pool);
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Cancellation> cancellationsByKey = new ConcurrentHashMap<>();

  SessionPool(EngineProcess engine, Path sourceSocket) {
    this.engine = engine;
    this.sourceSocket = sourceSocket;
  }

  @Override
  public ClientChannel startSession(
      Channel channel, Map<String, String> parameters, @Nullable String token) {
    UUID sourceKey =
        UUID.fromString(Objects.requireNonNull(parameters.get(SessionRelay.SOURCE_KEY_PARAMETER)));
    // The first half of the key is a process ID, which clients expect to be positive.
    Login login = new Login(parseSettings(parameters), random.nextLong() >>> 1, new Cancellation());
    ClientChannel client = new ClientChannel(channel);
    cancellationsByKey.put(login.cancelKey(), login.cancellation());
    channel.closeFuture().addListener(_ -> login.cancellation().markDisconnected());
    Thread.ofPlatform().name("postgres-session").start(() -> runSession(login, client, sourceKey));
    return client;
  }

  @Override
  public void cancelStatement(long cancelKey) {
    if (cancellationsByKey.get(cancelKey) instanceof Cancellation cancellation) {
      cancellation.requestCancellation();
    }
  }

  private void runSession(Login login, ClientChannel client, UUID sourceKey) {
    try (RemoteResultSource source = new RemoteResultSource(sourceSocket, sourceKey, cache);
        EngineClient engineClient = new EngineClient(engine, sourceKey, login.cancellation())) {
      new Session(engineClient, source, decoder, login, client).serveClient();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      cancellationsByKey.remove(login.cancelKey());
      client.close();
    }
  }

  private static Settings parseSettings(Map<String, String> parameters) {
    Map<String, String> overrides = new LinkedHashMap<>();
    OPTION
        .matcher(parameters.getOrDefault("options", ""))
        .results()
        .forEach(
            match -> overrides.put(match.group(1), match.group(2).replaceAll("\\\\(.)", "$1")));
    overrides.putAll(parameters);
    overrides.keySet().removeAll(LOGIN_PARAMETERS);
    Settings settings = Settings.createDefaults(parameters.getOrDefault("user", ""));
    for (Map.Entry<String, String> override : overrides.entrySet()) {
      settings = settings.withValue(override.getKey(), override.getValue());
    }
    return settings;
  }
}
