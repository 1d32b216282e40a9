package dev.ridethrough.cli.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.cli.RidethroughCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

class OptionDefaultsTest {
  @TempDir private Path directory;

  @Command(name = "node", mixinStandardHelpOptions = true)
  static final class NodeCommand {
    @Option(names = "--id")
    String id;

    @Option(names = "--data-dir")
    String dataDirectory;

    @Option(names = "--servers", split = ",", required = true)
    List<String> servers;

    @Option(names = "--rack", defaultValue = "default")
    String rack;
  }

  @Test
  void prefersFlagThenEnvironmentThenFileThenDefault() throws IOException {
    String file = writeFile("id: file\ndata-dir: file\nservers: [a, b]\n");
    Map<String, String> environment =
        Map.of("RIDETHROUGH_ID", "variable", "RIDETHROUGH_DATA_DIR", "variable");

    NodeCommand command = parseArguments(environment, "node", "--id=flag", "--config", file);

    assertThat(command.id).isEqualTo("flag");
    assertThat(command.dataDirectory).isEqualTo("variable");
    assertThat(command.servers).containsExactly("a", "b");
    assertThat(command.rack).isEqualTo("default");
  }

  @Test
  void setsEveryFlagThatItsDefaultAlsoSets() {
    CommandLine root = RidethroughCommand.createCommandLine();

    List<OptionSpec> flags = listFlags(root).toList();

    assertThat(flags).isNotEmpty();
    for (OptionSpec flag : flags) {
      CommandSpec command = CommandSpec.create().addOption(flag.toBuilder().build());
      String name = flag.longestName();
      new CommandLine(command).setDefaultValueProvider(_ -> "true").parseArgs(name);
      assertThat(command.findOption(name).<Boolean>getValue()).as(name).isTrue();
    }
  }

  private static Stream<OptionSpec> listFlags(CommandLine command) {
    return Stream.concat(
        command.getCommandSpec().options().stream()
            .filter(option -> option.arity().max() == 0)
            .filter(option -> !option.usageHelp() && !option.versionHelp()),
        command.getSubcommands().values().stream().flatMap(OptionDefaultsTest::listFlags));
  }

  @Test
  void findsFileThroughEnvironmentOrBeforeSubcommand() throws IOException {
    String file = writeFile("servers: a\nrack: 7\n");

    assertThat(parseArguments(Map.of("RIDETHROUGH_CONFIG", file), "node").rack).isEqualTo("7");
    assertThat(parseArguments(Map.of(), "--config", file, "node").rack).isEqualTo("7");
  }

  @Test
  void rejectsUnknownKeyAndMissingFile() throws IOException {
    String file = writeFile("servers: a\ndata_dir: b\n");

    assertThatThrownBy(() -> parseArguments(Map.of(), "node", "--config", file))
        .hasMessageContaining("key=data_dir");
    assertThatThrownBy(() -> parseArguments(Map.of(), "node", "--config", file + ".missing"))
        .hasMessageContaining(".missing");
  }

  private String writeFile(String text) throws IOException {
    return Files.writeString(directory.resolve("config.yaml"), text).toString();
  }

  private static NodeCommand parseArguments(Map<String, String> environment, String... arguments) {
    OptionDefaults defaults = new OptionDefaults(environment);
    NodeCommand command = new NodeCommand();
    new CommandLine(defaults)
        .addSubcommand(command)
        .setDefaultValueProvider(defaults)
        .parseArgs(arguments);
    return command;
  }

  @Test
  void resolvesAnAliasAndKeepsTheTextOfANumber() throws IOException {
    String file = writeFile("servers: a\nid: &machine 1.10\nrack: *machine\ndata-dir:\n");

    NodeCommand command = parseArguments(Map.of(), "node", "--config", file);

    assertThat(command.id).isEqualTo("1.10");
    assertThat(command.rack).isEqualTo("1.10");
    assertThat(command.dataDirectory).isNull();
  }

  @Test
  void rejectsARepeatedKeyAndAnEmptyDocument() throws IOException {
    String file = writeFile("servers: a\nrack: b\nrack: c\n");
    assertThatThrownBy(() -> parseArguments(Map.of(), "node", "--config", file))
        .hasMessageContaining("duplicate key rack");

    writeFile("---\n");
    assertThatThrownBy(() -> parseArguments(Map.of(), "node", "--config", file))
        .hasMessageContaining("not a YAML mapping");
  }
}
