package dev.ridethrough.cli;

import dev.ridethrough.cli.cluster.ClusterCommand;
import dev.ridethrough.cli.config.CredentialsCommand;
import dev.ridethrough.cli.config.OptionDefaults;
import dev.ridethrough.cli.demo.DemoCommand;
import dev.ridethrough.cli.job.BrokersCommand;
import dev.ridethrough.cli.job.IngestCommand;
import dev.ridethrough.cli.job.JobCommand;
import dev.ridethrough.cli.job.ResultsCommand;
import dev.ridethrough.cli.job.TableCommand;
import dev.ridethrough.cli.job.TokenCommand;
import dev.ridethrough.cli.node.BrokerCommand;
import dev.ridethrough.cli.node.GatewayCommand;
import dev.ridethrough.cli.node.InitialHeap;
import dev.ridethrough.cli.node.LogCommand;
import dev.ridethrough.cli.node.WorkerCommand;
import dev.ridethrough.client.ClientException;
import dev.ridethrough.generator.GenerateCommand;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The root of the command line. */
@Command(
    name = "ridethrough",
    description = "A stream processor that serves bounded results through machine failures.",
    version = "ridethrough 0.3.0",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      BrokerCommand.class,
      GatewayCommand.class,
      WorkerCommand.class,
      CredentialsCommand.class,
      BrokersCommand.class,
      TokenCommand.class,
      LogCommand.class,
      JobCommand.class,
      IngestCommand.class,
      TableCommand.class,
      ResultsCommand.class,
      GenerateCommand.class,
      CommandLine.HelpCommand.class,
    })
public final class RidethroughCommand {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  @Mixin private final OptionDefaults optionDefaults = new OptionDefaults(System.getenv());

  private RidethroughCommand() {}

  public static void main(String[] arguments) {
    String encoding = System.getProperty("sun.jnu.encoding");
    if (!"UTF-8".equals(encoding)
        && String.join("", arguments).indexOf(REPLACEMENT_CHARACTER) >= 0) {
      System.err.printf(
          "error: an argument is not valid in the locale's encoding=%s; set LC_ALL to an installed"
              + " UTF-8 locale%n",
          encoding);
      System.exit(CommandLine.ExitCode.USAGE);
    }
    InitialHeap.touchPages();
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    RidethroughCommand root = new RidethroughCommand();
    return new CommandLine(root)
        .setDefaultValueProvider(root.optionDefaults)
        .registerConverter(Endpoint.class, Endpoint::parseEndpoint)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(RidethroughCommand::reportException);
  }

  /** Prints a user's error as one line. Any other exception keeps its stack trace. */
  private static int reportException(Exception exception, CommandLine command, ParseResult parsed)
      throws Exception {
    if (exception instanceof ConfigurationException || exception instanceof ClientException) {
      command.getErr().println("error: " + exception.getMessage());
      return CommandLine.ExitCode.SOFTWARE;
    }
    throw exception;
  }
}
