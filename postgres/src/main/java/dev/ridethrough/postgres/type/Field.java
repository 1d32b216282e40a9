package dev.ridethrough.postgres.type;

/** A column of a statement's result. */
public record Field(String name, PostgresType type) {}
