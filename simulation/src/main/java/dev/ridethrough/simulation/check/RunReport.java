package dev.ridethrough.simulation.check;

import dev.ridethrough.simulator.Scheduler;
import java.io.PrintWriter;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What happened in one seed: counters that show what it exercised, and optionally a trace. */
public final class RunReport {
  /** A kind of event. */
  public enum Counter {
    FAULT,
    BROKER_FAULT,
    ACKNOWLEDGED_ROW,
    REJECTED_ROW,
    UNKNOWN_REPLY,
    JOB_UPDATE,
    TABLE_CHANGE,
    TABLE_SNAPSHOT,
    OUTDATED_BATCH,
    SPARSE_BACKUP,
    SELF_CONTAINED_BACKUP,
    SLOW_WORKER,
    EARLY_PUBLICATION,
    EXACT_VERSION,
    APPROXIMATE_VERSION,
    UNAVAILABLE_VERSION,
    REVISED_VERSION,
    SIMULATED_SECOND
  }

  private final Scheduler scheduler;
  private final @Nullable PrintWriter traceWriter;
  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);

  public RunReport(Scheduler scheduler, @Nullable PrintWriter traceWriter) {
    this.scheduler = scheduler;
    this.traceWriter = traceWriter;
  }

  public Map<Counter, Long> getCounts() {
    return counts;
  }

  public void addCount(Counter counter, long count) {
    if (count > 0) {
      counts.merge(counter, count, Long::sum);
    }
  }

  public void traceEvent(Supplier<String> description) {
    if (traceWriter != null) {
      traceWriter.printf("%10.3f %s%n", scheduler.getNowMicros() / 1e6, description.get());
    }
  }
}
