package dev.ridethrough.cli.load;

import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Shows progress on standard error: a bar on a terminal, and otherwise a line every 5 seconds. */
final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 24;

  private final boolean onTerminal = System.console() != null && System.console().isTerminal();
  private final long intervalNanos = TimeUnit.MILLISECONDS.toNanos(onTerminal ? 100 : 5000);
  private final String label;
  private final long total;
  private final String unit;
  private long done;
  private long nextPrintNanos = System.nanoTime() + (onTerminal ? 0 : intervalNanos);

  /** {@code total} is 0 if it is unknown. */
  ProgressBar(String label, long total, String unit) {
    this.label = label;
    this.total = total;
    this.unit = unit;
  }

  void addProgress(long amount) {
    done += amount;
    if (System.nanoTime() - nextPrintNanos >= 0) {
      nextPrintNanos = System.nanoTime() + intervalNanos;
      System.err.print(onTerminal ? "\r" + formatProgress() : formatProgress() + "\n");
    }
  }

  @Override
  public void close() {
    if (onTerminal) {
      System.err.println("\r" + formatProgress());
    }
  }

  private String formatProgress() {
    if (total < done || total == 0) {
      return String.format(Locale.ROOT, "%s %,d %s", label, done, unit);
    }
    int filledWidth = (int) (BAR_WIDTH * done / total);
    String bar = "#".repeat(filledWidth) + "-".repeat(BAR_WIDTH - filledWidth);
    return String.format(
        Locale.ROOT, "%s [%s] %3d%%  %,d %s", label, bar, 100 * done / total, done, unit);
  }
}
