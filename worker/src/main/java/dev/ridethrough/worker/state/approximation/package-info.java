/**
 * Backups that round or omit values, and the bounds that follow from them.
 *
 * <h2>How steps are chosen</h2>
 *
 * <p>A step is a power of two. <em>Budget</em> below is the share that the controller gives this
 * backup. <em>Hints</em> come from the root's last exact window: each group's total, or each
 * ranking's cut-off. A partition rescales them to the rows that it has so far, so a step also fits
 * if input stops.
 *
 * <p>The largest step is:
 *
 * <ul>
 *   <li>Grouped sum, with hints: the budget of the group's estimated total, divided by the fan-in;
 *       what cancels between partitions is subtracted twice from the total.
 *   <li>Grouped sum without hints, {@code MIN}, {@code MAX}: the budget of the partition's own
 *       value, if all its groups have one sign.
 *   <li>Ranking: 1.6 times the budget of the estimated cut-off: the hinted one, or the partition's
 *       own N-th value if that is higher.
 * </ul>
 *
 * <p>An absolute budget applies in each case, also to groups that cancel. Backups use it only if
 * the query has no {@code HAVING} or expression over its aggregates, such as {@code AVG}.
 *
 * <h2>Omitted values</h2>
 *
 * <p>A member is <em>light</em> if its magnitude is within the limit: the magnitude that 2% of the
 * members exceed at a window's end and 15% at its middle, and at most a quarter of the median
 * hinted cut-off.
 *
 * <p>When a window closes, each worker records the highest value that a light member has reached
 * since each backup. A later backup at the same phase omits the light members of the groups whose
 * cut-off such a member is unlikely to reach; see {@code OmissionRisk}. So a job's first window
 * omits nothing, and neither does a ranking that light members keep entering. A group without a
 * heavy member in the partition stays exact, because it may have fallen below its hint. A backup
 * omits nothing unless it can omit most values.
 *
 * <h2>What stays exact</h2>
 *
 * <ul>
 *   <li>Values for which rounding would save no bytes: those whose steps would average 8 or less.
 *       With a budget of 0.5%, that is a grouped sum below about 7,000 in each partition.
 *   <li>An open-pane backup of more than 16,384 members that cannot omit values, or of which at
 *       most 3% have changed. Exact values are faster than rounded ones.
 *   <li>Groups that the hints lack or that cancel, and signed sums in a query's first window.
 *   <li>Rankings whose cut-off is not positive (for an ascending one, not negative).
 *   <li>The count, sum and sum of squares behind a variance or standard deviation, whose
 *       subtraction would magnify any rounding.
 *   <li>The other aggregates in a ranking's rows, {@code TIMESTAMP} and {@code BOOLEAN} values, and
 *       sums beyond 64 bits.
 * </ul>
 *
 * <p>No value is omitted from an aggregation that has a {@code MIN}, a {@code MAX} or a NULL value.
 */
package dev.ridethrough.worker.state.approximation;
