package dev.ridethrough.verification.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.verification.Waits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/** A Server-Sent Events stream. It stops reading the socket while 64 events are unconsumed. */
public final class EventStream implements AutoCloseable {
  /** One {@code data:} line, the last {@code id:} of its event, and when the line was complete. */
  public record Event(String id, String data, long receivedAtMillis) {
    public JsonNode parseJson() {
      return Json.MAPPER.readTree(data);
    }
  }

  private static final Event END = new Event("", "", 0);

  private final BlockingQueue<Event> events = new ArrayBlockingQueue<>(64);
  private final InputStream input;
  private final Thread reader;
  private volatile long lastLineNanos = System.nanoTime();

  EventStream(InputStream input) {
    this.input = input;
    this.reader = Thread.ofPlatform().daemon().name("event-stream").start(this::readEvents);
  }

  /** Returns empty after {@code timeout}; throws UncheckedIOException once the stream has ended. */
  public Optional<Event> pollEvent(Duration timeout) {
    try {
      Event event = events.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
      if (END.equals(event)) {
        events.add(END);
        throw new UncheckedIOException(new IOException("the event stream has ended"));
      }
      return Optional.ofNullable(event);
    } catch (InterruptedException exception) {
      throw Waits.convertInterruption(exception);
    }
  }

  /** Returns the next event; throws AssertionError after {@code timeout}. */
  public Event takeEvent(Duration timeout) {
    return pollEvent(timeout)
        .orElseThrow(() -> new AssertionError("no event within timeout=" + timeout));
  }

  /** Returns the time since the last line, which may have been a keep-alive comment. */
  public Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - lastLineNanos);
  }

  @Override
  public void close() {
    reader.interrupt();
    try {
      input.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void readEvents() {
    try {
      parseLines(new BufferedReader(new InputStreamReader(input, UTF_8), 1 << 16));
      events.put(END);
    } catch (InterruptedException _) {
      // The stream was closed, so nothing consumes the queue.
    }
  }

  private void parseLines(BufferedReader lines) throws InterruptedException {
    String id = "";
    String data = "";
    try {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        lastLineNanos = System.nanoTime();
        if (line.startsWith("id:")) {
          id = line.substring(3).strip();
        } else if (line.startsWith("data:")) {
          data = line.substring(5).strip();
        } else if (line.isEmpty() && !data.isEmpty()) {
          events.put(new Event(id, data, System.currentTimeMillis()));
          data = "";
        }
      }
    } catch (IOException _) {
      // A broken connection ends the stream, and its incomplete event is discarded.
    }
  }
}
