package dev.ridethrough.runtime.api;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.runtime.node.AgentCaller;

/**
 * A query that was found after a control barrier, and the means to read it.
 *
 * @param barrierTimeoutMillis what that barrier has left of the timeout that it shares with the
 *     first barrier on the results topic
 */
record QueryContext(
    Principal principal,
    AgentCaller caller,
    ResultService results,
    MemoryPool pool,
    QueryHandle query,
    long barrierTimeoutMillis) {}
