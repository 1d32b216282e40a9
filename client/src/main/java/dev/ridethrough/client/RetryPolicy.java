package dev.ridethrough.client;

import java.time.Duration;

/** An immutable copy of the timeouts in {@link ClientOptions}. */
record RetryPolicy(Duration requestTimeout, Duration retryTimeout, Duration maxRetryAfter) {}
