package dev.ridethrough.postgres.session;

import dev.ridethrough.postgres.engine.Cancellation;
import dev.ridethrough.postgres.engine.Settings;

/** An authenticated client. {@code cancelKey} identifies it in a CancelRequest, and is secret. */
public record Login(Settings settings, long cancelKey, Cancellation cancellation) {}
