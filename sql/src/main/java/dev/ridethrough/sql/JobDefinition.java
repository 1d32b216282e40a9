package dev.ridethrough.sql;

/**
 * A job before it is planned, independent of the syntax in which it was written.
 *
 * @param sourceText the text as the user wrote it, which is stored with the plan
 * @param root a mapping with the keys of docs/job-file.md
 */
public record JobDefinition(String sourceText, DefinitionValue root) {
  /** Throws {@link JobFileException} if {@code yaml} is too long or is not YAML. */
  public static JobDefinition parseYaml(String yaml) {
    if (yaml.length() > Limits.MAX_FILE_LENGTH) {
      throw new JobFileException(
          SqlErrorCode.LIMIT_EXCEEDED,
          1,
          "the job file has %d characters, above the limit of %d"
              .formatted(yaml.length(), Limits.MAX_FILE_LENGTH));
    }
    return new JobDefinition(yaml, YamlValue.parseDocument(yaml));
  }
}
