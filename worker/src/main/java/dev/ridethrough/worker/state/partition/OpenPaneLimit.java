package dev.ridethrough.worker.state.partition;

/**
 * What one {@link PaneAssembler} may hold in a pass over the log. A later pass reads the rest.
 *
 * @param paneCount this many of the oldest open panes may have any size
 * @param furtherBytes the total size of the other open panes
 */
public record OpenPaneLimit(int paneCount, long furtherBytes) {
  public static final OpenPaneLimit MAX = new OpenPaneLimit(8, 16 << 20);
}
