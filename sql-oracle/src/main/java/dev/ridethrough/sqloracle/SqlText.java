package dev.ridethrough.sqloracle;

import java.util.Arrays;

/** A fragment of SQL, spelled for Ridethrough and for H2. */
record SqlText(String subject, String reference) {
  static SqlText fromCommon(String text) {
    return new SqlText(text, text);
  }

  static SqlText fillTemplate(String template, SqlText... operands) {
    return fillTemplates(template, template, operands);
  }

  static SqlText fillTemplates(String subject, String reference, SqlText... operands) {
    return new SqlText(
        subject.formatted(Arrays.stream(operands).map(SqlText::subject).toArray()),
        reference.formatted(Arrays.stream(operands).map(SqlText::reference).toArray()));
  }
}
