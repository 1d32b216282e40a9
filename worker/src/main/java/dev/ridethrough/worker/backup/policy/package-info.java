/**
 * The backup controller, which chooses the time and the completeness of each backup.
 *
 * <h2>The controller</h2>
 *
 * <p>It asks: if this rack died just before the next chance to back up, would the window's result
 * miss {@code recovery.delay_target}? If so, it backs up now, as coarsely as the budget allows. The
 * target runs from the window's end, so it includes {@code watermark_delay}. Its default is 800 ms,
 * and a longer one costs fewer backups.
 *
 * <p>Its inputs are:
 *
 * <ul>
 *   <li>Rate ratio: input rows for each key in a pane: From 32 on, the operator backs up at every
 *       pane. From 256 on, it keeps exact values.
 *   <li>Position: the measured time from a close to its result, at least 50 ms for each merger
 *       downstream: It is taken from the time that recovery may use.
 *   <li>Fan-in: the number of partitions: The budget is divided so that it holds even if all of
 *       them are restored at once.
 *   <li>Error budget: Sets the rounding step, and never the time of a backup. A first backup uses
 *       half of it; a backup of restored state, half of the rest.
 *   <li>Window phase: Early in a window replay has time, so nothing is sent. Late in it, the values
 *       of light keys are left out.
 *   <li>Replay speed: the standby's spare CPU and the fetch speed, shared with the rest of the
 *       rack: A slower or busier standby gets its backups earlier. With replay held back, every
 *       pane is backed up.
 * </ul>
 *
 * <p>The root of the merge tree tells the partitions each ranking's cut-off and each group's
 * magnitude, from which they derive their steps. A wrong hint can make a group unavailable until
 * replay, but never wrong. The input rate rises at once in the controller's estimate, and falls
 * over two minutes.
 *
 * <p>It sends:
 *
 * <ul>
 *   <li>The key dictionary, about 9 bytes a key, and then its new keys: at once if a backup needs
 *       it, and otherwise in the background.
 *   <li>A tumbling window's sealed panes, or the slides of a hopping window that the standby lacks:
 *       as decided above.
 *   <li>The open panes, with their block IDs: only when reading them again would be too slow. A
 *       failure after the usual time of the early partials does not count.
 *   <li>The open panes once more, about 1 s before a window's end: if the rack has ten or more
 *       standbys, and this one would fetch over 3 MB. Up to 32,768 keys, that backup is exact.
 *   <li>A <em>self-contained</em> backup of the sealed panes, at about 5% of the dictionary's size:
 *       while the standby lacks the dictionary.
 * </ul>
 *
 * <p>A self-contained backup lists the heavy keys, and the keys that the open pane lacks. The
 * standby finds all others in that pane. So it needs an error budget, a ranking or distinct count,
 * a window that does not hop, and a pane with three quarters of the keys.
 *
 * <h2>The cap</h2>
 *
 * <ul>
 *   <li>Base: 7.5% of the job's usual log traffic, but at least 2 MB/s, and 0.2 bytes a second for
 *       each key.
 *   <li>Backups that are due: four times the base, less the input above the usual, and at least the
 *       base.
 *   <li>Keys in the background: the base; a quarter of it if a self-contained backup is possible,
 *       and an eighth in a surge.
 *   <li>Keys that a new standby needs: no limit for a minute, except in a surge.
 *   <li>CPU: 1% of a saturated worker's time, 6% at half load, 41% of an idle one's.
 * </ul>
 *
 * <p>The usual traffic is the lower quartile of the last ten minutes, so a surge lowers the cap,
 * unless the job limits replay. Backups wait up to 1 s for the results of a close.
 */
package dev.ridethrough.worker.backup.policy;
