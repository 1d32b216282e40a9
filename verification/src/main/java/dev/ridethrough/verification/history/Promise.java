package dev.ridethrough.verification.history;

/** What the checker holds a history to. A report names each violation by its constant. */
public enum Promise {
  /** The accepted count and the listed rejections add up to the batch. */
  ANSWER_ACCOUNTS_FOR_EVERY_RECORD,
  /** An acknowledged batch, sent again to another gateway, is acknowledged again. */
  RETRY_GETS_SAME_ANSWER,
  /**
   * A named producer's record is not {@code late}, unless its watermark stood still for 10 s in
   * which ingest was taking records. That exception ends when the producer has caught up, after 60
   * s at most.
   */
  HELD_RECORD_IS_ON_TIME,
  /**
   * No record is rejected for another reason than {@code late}, or than {@code future} while a
   * clock is wrong.
   */
  VALID_RECORD_IS_ACCEPTED,
  /**
   * An exact value counts each acknowledged record once and no rejected one. Ranking ties go to the
   * smaller key.
   */
  EXACT_VALUE_IS_TRUE,
  /**
   * Windows are aligned and listed oldest first, a window's status follows from its groups, and an
   * unavailable window has a reason. A read answers 200 or 503, and a stream also 429.
   */
  RESULT_IS_WELL_FORMED,
  /**
   * Bounds hold the true value. In a ranking they hold both the key's value and the value of that
   * rank.
   */
  BOUND_HOLDS_TRUE_VALUE,
  /**
   * The distance from a value to either bound is within the budget, taken at the interval's
   * smallest magnitude.
   */
  BOUND_MEETS_BUDGET,
  /** No unlisted key exceeds the last row's upper bound. */
  RANKING_COVERS_UNLISTED_KEYS,
  /**
   * Every version that lists groups lists exactly those with records, and every ranking has its
   * full length.
   */
  GROUPS_ARE_COMPLETE,
  /** No window closes, and no result arrives, before the window's end by the checker's clock. */
  WINDOW_CLOSES_AFTER_ITS_END,
  /** A version is the same for every client on every gateway. */
  VERSION_HAS_ONE_CONTENT,
  /**
   * A window and each group go only from unavailable to approximate to exact, within one revision.
   * An exact one can only become final.
   */
  STATUS_ONLY_IMPROVES,
  /**
   * No lower revision follows a higher one, and no revision follows a final version. Without
   * lateness, every exact result is final.
   */
  REVISION_ONLY_ADVANCES,
  /**
   * A revision counts the records of the earlier ones and those acknowledged by the window's end,
   * the final one all. None counts a record twice, or a rejected one.
   */
  REVISION_COUNTS_ITS_RECORDS,
  /**
   * Once any client has a version, no later request returns an older one or omits its window. A
   * stream never goes back, also across {@code Last-Event-ID}.
   */
  READS_ARE_MONOTONIC,
  /** Every subscriber ends with the current version of every window. */
  SUBSCRIBER_GETS_FINAL_VERSION,
  /**
   * Without a fault, no read or anonymous batch ends with 5xx or no reply. During a fault of one
   * rack, some gateway serves a read within 15 s. Benchmarks skip this.
   */
  REQUEST_IS_ANSWERED,
  /** A usable result arrives within 2 s of the window's end. */
  NORMAL_DELAY,
  /**
   * From 2 s before a fault until the cluster has recovered, some version arrives within 15 s. If
   * faults strike more than one rack, the 15 s begin at recovery.
   */
  RECOVERY_DELAY,
  /**
   * {@code faults} checks at least one version with bounds, unless {@code --allow-exact-only} is
   * given. To get one, it kills a rack of workers up to eight more times.
   */
  APPROXIMATE_RESULT_IS_SERVED,
  /**
   * Every window with records becomes exact, within 5 minutes of its end or of the fault's repair.
   */
  EXACT_RESULT_FOLLOWS,
  /**
   * A late record is in a revision within 5 minutes of the revision interval's end or of the last
   * repair. Without a fault, half are within the interval plus 2 s.
   */
  REVISION_FOLLOWS,
  /**
   * With allowed lateness, every window becomes final, within 5 minutes of the end of its lateness
   * or of the last repair.
   */
  FINAL_RESULT_FOLLOWS,
  /**
   * {@code faults} updates the job every few seconds, unless {@code --no-updates} is given. Each
   * update applies once. An added query has exactly the stated windows, and agrees with a submitted
   * one.
   */
  UPDATE_DOES_WHAT_ITS_REPLY_SAYS,
  /**
   * No node exits by itself. Within 5 minutes of a repair, nodes are ready, replicas are in sync,
   * producers are current and partitions have moved back. {@code check} requires that recoveries
   * and moves end, partitions have standbys and active brokers are live.
   */
  SERVICE_RECOVERS
}
