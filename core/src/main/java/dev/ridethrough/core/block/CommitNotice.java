package dev.ridethrough.core.block;

/**
 * Names committed blocks of open panes, so that workers can aggregate them before the seal. Every
 * manifest of their panes will list them.
 *
 * @param tableVersion the version of the job's tables that a worker needs to join them
 */
public record CommitNotice(BlockSet blocks, long tableVersion) implements InputRecord {
  public CommitNotice(BlockSet blocks) {
    this(blocks, 0);
  }
}
