package dev.ridethrough.sql;

import dev.ridethrough.core.plan.JobPlan;
import java.util.List;

/**
 * A job before it is planned, independent of the syntax in which it was written.
 *
 * @param sourceText the text as the user wrote it, which is stored with the plan
 * @param root a mapping with the keys of docs/job-file.md
 * @param warnings the parts of the text that have no effect
 * @param refusals the errors that apply to a submitted text, but not to the stored one of a job
 *     that an earlier release has accepted
 */
public record JobDefinition(
    String sourceText,
    DefinitionValue root,
    List<String> warnings,
    List<JobFileException> refusals) {
  public JobDefinition(String sourceText, DefinitionValue root, List<String> warnings) {
    this(sourceText, root, warnings, List.of());
  }

  /** Throws {@link JobFileException} if {@code text} is too long, or is neither YAML nor SQL. */
  public static JobDefinition parseText(String text) {
    if (text.length() > Limits.MAX_FILE_LENGTH) {
      throw new JobFileException(
          SqlErrorCode.LIMIT_EXCEEDED,
          1,
          "the job file has %d characters, above the limit of %d"
              .formatted(text.length(), Limits.MAX_FILE_LENGTH));
    }
    return SqlScript.isScript(text)
        ? ScriptTranslator.translateScript(text, null)
        : new JobDefinition(text, YamlValue.parseDocument(text), List.of());
  }

  /** Returns this definition as an update of the job {@code running}. */
  JobDefinition withRunningPlan(JobPlan running) {
    return root instanceof ScriptValue
        ? ScriptTranslator.translateScript(sourceText, running)
        : this;
  }

  /** Returns this definition, or if it is a script without a name, one that also sets the name. */
  public JobDefinition withDefaultName(String name) {
    return root instanceof ScriptValue && root.findChild("name").isEmpty()
        ? parseText(
            "%s\n;SET 'pipeline.name' = '%s';\n".formatted(sourceText, name.replace("'", "''")))
        : this;
  }
}
