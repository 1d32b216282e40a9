package dev.ridethrough.cli.cluster;

import java.util.Locale;

/** The kinds of process in a cluster, in the order in which they start. */
public enum NodeRole {
  BROKER,
  GATEWAY,
  WORKER;

  /** Returns the role's subcommand, which also begins its nodes' IDs. */
  String getCommandName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
