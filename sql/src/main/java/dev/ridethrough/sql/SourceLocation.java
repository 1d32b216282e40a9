package dev.ridethrough.sql;

/**
 * Where a value stands in a {@link JobDefinition}.
 *
 * @param path the keys that lead to the value, joined by dots; empty for the root
 * @param lineNumber the line of its key in the source text, from 1
 */
public record SourceLocation(String path, int lineNumber) {}
