package dev.ridethrough.worker.state.partition;

/**
 * What one {@link PaneAssembler} may hold in a pass over the log. A later pass reads the rest.
 *
 * @param paneCount this many of the oldest open panes may have any size
 * @param furtherBytes the total size of the other open panes
 * @param sliceBytes what one seal may add to the slices beyond its first pane. Unlike open panes,
 *     they cannot be dropped, and each operator has its own copy.
 */
public record OpenPaneLimit(int paneCount, long furtherBytes, long sliceBytes) {
  public static final OpenPaneLimit MAX = new OpenPaneLimit(8, 16 << 20, Long.MAX_VALUE);
}
