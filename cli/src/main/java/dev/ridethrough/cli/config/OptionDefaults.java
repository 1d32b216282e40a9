package dev.ridethrough.cli.config;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.ConstructNode;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;
import org.snakeyaml.engine.v2.schema.CoreSchema;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * Supplies the options that the command line omits. The precedence is: the flag {@code --data-dir},
 * the variable {@code RIDETHROUGH_DATA_DIR}, the file's key {@code data-dir}, the built-in default.
 * A boolean flag needs {@code fallbackValue = "true"}, or picocli sets the opposite of its default.
 */
public final class OptionDefaults implements IDefaultValueProvider {
  private static final String CONFIG_OPTION = "--config";

  /** Keeps a scalar's text, so that the rack 1.10 does not become the number 1.1. */
  private static final ConstructNode SCALAR_TEXT = node -> ((ScalarNode) node).getValue();

  private static final LoadSettings YAML_SETTINGS =
      LoadSettings.builder()
          .setSchema(new CoreSchema())
          .setTagConstructors(
              Map.of(Tag.INT, SCALAR_TEXT, Tag.FLOAT, SCALAR_TEXT, Tag.BOOL, SCALAR_TEXT))
          .build();

  private final Map<String, String> environment;
  private @Nullable Map<?, ?> fileValues;

  @Option(
      names = CONFIG_OPTION,
      paramLabel = "FILE",
      scope = ScopeType.INHERIT,
      description = "YAML file of option values. Flags and RIDETHROUGH_* variables override it.")
  private @Nullable Path configFile;

  public OptionDefaults(Map<String, String> environment) {
    this.environment = environment;
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option)
        || option.usageHelp()
        || option.versionHelp()
        || option.longestName().equals(CONFIG_OPTION)) {
      return null;
    }
    String variableValue = environment.get(getVariableName(option.longestName()));
    if (variableValue != null) {
      return variableValue;
    }
    Object fileValue = getFileValues(option.command()).get(option.longestName().substring(2));
    if (fileValue == null) {
      return null;
    }
    return fileValue instanceof List<?> elements
        ? elements.stream().map(Object::toString).collect(Collectors.joining(","))
        : fileValue.toString();
  }

  private static String getVariableName(String optionName) {
    return "RIDETHROUGH_" + optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
  }

  private Map<?, ?> getFileValues(CommandSpec command) {
    String variableValue = environment.get(getVariableName(CONFIG_OPTION));
    Path file = configFile == null && variableValue != null ? Path.of(variableValue) : configFile;
    if (file == null) {
      return Map.of();
    }
    if (fileValues == null) {
      fileValues = readFile(file, command);
    }
    return fileValues;
  }

  private static Map<?, ?> readFile(Path file, CommandSpec command) {
    Object document;
    try (InputStream input = Files.newInputStream(file)) {
      document = new Load(YAML_SETTINGS).loadFromInputStream(input);
    } catch (IOException | YamlEngineException e) {
      throw new ParameterException(
          command.commandLine(), "config=%s is not a readable YAML mapping: %s".formatted(file, e));
    }
    if (!(document instanceof Map<?, ?> values)) {
      throw new ParameterException(
          command.commandLine(), "config=%s is not a YAML mapping".formatted(file));
    }
    values.forEach(
        (key, value) -> {
          if (!hasOption(command.root(), "--" + key) || !isOptionValue(value)) {
            throw new ParameterException(
                command.commandLine(),
                "%s: key=%s is not the name of an option with its value".formatted(file, key));
          }
        });
    return values;
  }

  private static boolean isOptionValue(@Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().allMatch(String.class::isInstance)
        : value == null || value instanceof String;
  }

  private static boolean hasOption(CommandSpec command, String optionName) {
    return command.optionsMap().containsKey(optionName)
        || command.subcommands().values().stream()
            .anyMatch(subcommand -> hasOption(subcommand.getCommandSpec(), optionName));
  }
}
