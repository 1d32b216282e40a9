package dev.ridethrough.core.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits the panes whose input could fill the log, because a checkpoint replaces only closed panes.
 *
 * <p>A close inside an unsplit pane ends no window, and so makes no row late. A batch stores all
 * its rows of one unsplit pane together: in the pane of its earliest row, or, if that has closed,
 * as late blocks in the oldest open pane. Either way they reach the same slices. See {@code
 * journal/split-panes.md}.
 */
public final class PaneSplitting {
  /** The log's growth at about 2M readings/s. */
  private static final long ASSUMED_BYTES_PER_MILLI = 32_000;

  private static final long MIN_UNSPLIT_MILLIS = 10_000;
  private static final List<Long> SPLIT_MILLIS_CHOICES = List.of(60_000L, 10_000L, 1_000L);
  private static final int MIN_PANES_PER_LOG = 16;

  /** Splits the panes that exceed {@code maxUnsplitMillis} at multiples of {@code splitMillis}. */
  public record Rule(long maxUnsplitMillis, long splitMillis) {
    static final Rule NONE = new Rule(Long.MAX_VALUE, Long.MAX_VALUE);

    /**
     * Returns the {@link InputEpoch#splitPaneMillis} of an epoch whose unsplit panes have {@code
     * paneMillis}. {@code previousMillis} is that of the previous epoch, and is never exceeded.
     */
    public @Nullable Long chooseSplitMillis(long paneMillis, @Nullable Long previousMillis) {
      long chosenMillis =
          Math.min(
              previousMillis == null ? paneMillis : previousMillis,
              paneMillis > maxUnsplitMillis ? splitMillis : paneMillis);
      return chosenMillis < paneMillis ? chosenMillis : null;
    }
  }

  private PaneSplitting() {}

  /**
   * Returns the rule for a source with {@code maxLogBytes}. A {@link JobUpdate} of format version 3
   * does not store its rule, so its replay depends on this formula: a new one needs a new method.
   */
  public static Rule chooseRule(long maxLogBytes) {
    long logMillis = maxLogBytes / ASSUMED_BYTES_PER_MILLI;
    return new Rule(
        Math.max(MIN_UNSPLIT_MILLIS, logMillis / 2),
        SPLIT_MILLIS_CHOICES.stream()
            .filter(millis -> millis * MIN_PANES_PER_LOG <= logMillis)
            .findFirst()
            .orElse(SPLIT_MILLIS_CHOICES.getLast()));
  }

  /** Returns the windows at whose ends the panes of {@code epoch} end. */
  static List<WindowSpec> addSplitWindow(List<WindowSpec> unsplitWindows, InputEpoch epoch) {
    Long splitMillis = epoch.splitPaneMillis();
    if (splitMillis == null) {
      return unsplitWindows;
    }
    List<WindowSpec> windows = new ArrayList<>(unsplitWindows);
    windows.add(new SlidingWindow(splitMillis, splitMillis));
    return windows;
  }

  /** Returns the latest time at or before {@code timeMillis} at which a pane is split, or 0. */
  static long findLastSplit(List<InputEpoch> epochs, long timeMillis) {
    long limitMillis = timeMillis;
    for (InputEpoch epoch : epochs.reversed()) {
      if (epoch.splitPaneMillis() instanceof Long splitMillis
          && limitMillis - limitMillis % splitMillis > epoch.fromMillis()) {
        return limitMillis - limitMillis % splitMillis;
      }
      limitMillis = Math.min(limitMillis, epoch.fromMillis());
    }
    return 0;
  }
}
