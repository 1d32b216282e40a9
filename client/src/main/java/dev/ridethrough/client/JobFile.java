package dev.ridethrough.client;

import java.util.UUID;

/** The text that a job was submitted with. {@code id} differs between jobs of the same name. */
public record JobFile(UUID id, String text) {}
