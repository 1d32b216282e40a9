package dev.ridethrough.verification;

import dev.ridethrough.verification.faults.FaultsCommand;
import dev.ridethrough.verification.run.CheckCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code verification/run}. */
@Command(
    name = "verification/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {FaultsCommand.class, CheckCommand.class})
public final class VerificationCommand {
  private VerificationCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new VerificationCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
