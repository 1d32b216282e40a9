package dev.ridethrough.cli.node;

import picocli.CommandLine.Command;

/** Groups the commands that act on the log as a whole. */
@Command(
    name = "log",
    description = "Imports the log of an earlier release.",
    subcommands = LogImportCommand.class)
public final class LogCommand {}
