package dev.ridethrough.postgres.engine;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/** What one statement reads besides its text. {@code time} is the value of {@code now()}. */
public record StatementContext(
    Catalog catalog,
    Settings settings,
    Cancellation cancellation,
    Instant time,
    Map<String, List<Engine.CatalogColumn>> catalogTables) {}
