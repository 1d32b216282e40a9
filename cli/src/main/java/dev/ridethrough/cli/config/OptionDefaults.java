package dev.ridethrough.cli.config;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Supplies the options that the command line omits. The precedence is: the flag {@code --data-dir},
 * the variable {@code RIDETHROUGH_DATA_DIR}, the file's key {@code data-dir}, the built-in default.
 */
public final class OptionDefaults implements IDefaultValueProvider {
  private static final String CONFIG_OPTION = "--config";

  private final Map<String, String> environment;
  private @Nullable Map<String, JsonNode> fileValues;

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
    JsonNode fileValue = getFileValues(option.command()).get(option.longestName().substring(2));
    if (fileValue == null || fileValue.isNull()) {
      return null;
    }
    return fileValue.isArray()
        ? fileValue.valueStream().map(JsonNode::asString).collect(Collectors.joining(","))
        : fileValue.asString();
  }

  private static String getVariableName(String optionName) {
    return "RIDETHROUGH_" + optionName.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
  }

  private Map<String, JsonNode> getFileValues(CommandSpec command) {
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

  private static Map<String, JsonNode> readFile(Path file, CommandSpec command) {
    Map<String, JsonNode> values;
    try {
      values = new YAMLMapper().readValue(file, new TypeReference<>() {});
    } catch (JacksonException e) {
      throw new ParameterException(
          command.commandLine(),
          "config=%s is not a readable YAML mapping: %s".formatted(file, e.getOriginalMessage()));
    }
    values.forEach(
        (key, value) -> {
          if (!hasOption(command.root(), "--" + key) || value.isObject()) {
            throw new ParameterException(
                command.commandLine(),
                "%s: key=%s is not the name of an option with its value".formatted(file, key));
          }
        });
    return values;
  }

  private static boolean hasOption(CommandSpec command, String optionName) {
    return command.optionsMap().containsKey(optionName)
        || command.subcommands().values().stream()
            .anyMatch(subcommand -> hasOption(subcommand.getCommandSpec(), optionName));
  }
}
