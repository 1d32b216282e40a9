package dev.ridethrough.core.block;

/**
 * Names committed blocks of open panes, so that workers can aggregate them before the seal. Every
 * manifest of their panes will list them.
 */
public record CommitNotice(BlockSet blocks) implements InputRecord {}
