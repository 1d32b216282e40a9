/**
 * The expected results of a run.
 *
 * <h2>The oracle</h2>
 *
 * <p>A batch is a pure function of the seed, the producer and the sequence. The oracle regenerates
 * each batch once it has been answered, leaves out the rejected rows, and sums the others in arrays
 * indexed by meter.
 *
 * <p>A row may or may not be counted if no attempt at its batch had an answer. For a window with
 * such rows, the oracle computes the smallest and largest possible values, and approximate versions
 * must also hold the exact version's values. {@code uncertain_window_count} reports these windows.
 *
 * <p>With {@code --allowed-lateness 20s --max-lateness 20s --late-percent 3}, a final version must
 * count every acknowledged row. An earlier one must lie in the range in which any late row may be
 * absent. So {@code faults} also runs a small job that counts late records by ID, and checks the
 * records of each of its revisions. To make the last windows final, a Kafka load goes on for the
 * lateness after them, and a backfill ends with {@code POST /watermark}.
 *
 * <p>With {@code --running-total 1h}, the job also has two {@code CUMULATE} queries, and faults
 * begin once checkpoints have replaced some of their input.
 */
package dev.ridethrough.verification.oracle;
