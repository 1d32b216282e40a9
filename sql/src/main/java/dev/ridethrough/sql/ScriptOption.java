package dev.ridethrough.sql;

/** A {@code 'key' = 'value'} of a SET statement or of a table's WITH clause. */
record ScriptOption(String key, String value, int lineNumber) {
  static ScriptOption readOption(ScriptTokens tokens) {
    int lineNumber = tokens.getLineNumber();
    String key = tokens.readString();
    tokens.consumeWords("=");
    ScriptOption option = new ScriptOption(key, tokens.readString(), lineNumber);
    tokens.checkEnd();
    return option;
  }

  String formatIgnoredWarning() {
    return "line %d: Flink's setting '%s' has no effect here".formatted(lineNumber, key);
  }

  JobFileException createError(String remedy) {
    return new JobFileException(
        SqlErrorCode.NOT_SUPPORTED,
        lineNumber,
        "'%s' = '%s' is not supported; %s".formatted(key, value, remedy));
  }
}
