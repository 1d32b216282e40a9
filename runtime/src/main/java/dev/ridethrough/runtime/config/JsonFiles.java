package dev.ridethrough.runtime.config;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Small JSON files with a format version, replaced atomically and durably. */
public final class JsonFiles {
  private static final String VERSION_FIELD = "format_version";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .build();

  private JsonFiles() {}

  /** Returns nothing if the file does not exist. Fields that an earlier version lacks are null. */
  public static <T> Optional<T> readFile(Path file, int latestVersion, Class<T> type) {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      JsonNode json = MAPPER.readTree(file);
      int version = json.path(VERSION_FIELD).asInt(0);
      if (version < 1 || version > latestVersion) {
        throw new ConfigurationException(
            "%s has %s=%d, but this release reads %d"
                .formatted(file, VERSION_FIELD, version, latestVersion));
      }
      return Optional.of(MAPPER.treeToValue(json, type));
    } catch (JacksonException e) {
      throw new ConfigurationException(
          "%s cannot be read: %s".formatted(file, e.getOriginalMessage()), e);
    }
  }

  public static void writeFile(Path file, int version, Object value) {
    ObjectNode json = MAPPER.createObjectNode().put(VERSION_FIELD, version);
    json.setAll(MAPPER.<ObjectNode>valueToTree(value));
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      Files.writeString(
          temporaryFile, json.toPrettyString() + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Utils.atomicMoveWithFallback(temporaryFile, file);
    } catch (IOException e) {
      throw new ConfigurationException("%s cannot be written: %s".formatted(file, e), e);
    }
  }
}
