package dev.ridethrough.postgres.remote;

import dev.ridethrough.postgres.engine.Settings;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.type.Parameter;
import java.time.Instant;
import java.util.List;

/** A SELECT with all that it needs of its session. {@code time} is the value of {@code now()}. */
public record QueryRequest(
    List<Token> tokens, List<Parameter> parameters, Settings settings, Instant time) {}
