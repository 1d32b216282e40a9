package dev.ridethrough.verification.oracle;

/** A true value. {@code meterId} is 0 outside rankings. */
public record ExpectedRow(long meterId, long value) {}
