package dev.ridethrough.cli.node;

import picocli.CommandLine.Command;

/** Groups the commands that act on the log as a whole. */
@Command(
    name = "log",
    description = "Creates the log of a single broker, or imports that of an earlier release.",
    subcommands = {LogCreateCommand.class, LogImportCommand.class})
public final class LogCommand {}
