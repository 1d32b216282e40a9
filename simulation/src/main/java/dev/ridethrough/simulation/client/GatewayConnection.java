package dev.ridethrough.simulation.client;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.simulation.fault.Fleet;
import dev.ridethrough.simulation.workload.Draws;
import dev.ridethrough.simulator.Scheduler;
import dev.ridethrough.simulator.SimulatedProcess;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** A client's connection to one gateway process. A request that times out may still run. */
record GatewayConnection(Scheduler scheduler, SimulatedProcess<GatewayNode> process) {
  private static final long TIMEOUT_MILLIS = 6_000;
  private static final long REFUSAL_MILLIS = 100;
  private static final long MAX_LATENCY_MICROS = 3_000;

  static GatewayConnection connectToAnyGateway(Scheduler scheduler, Fleet fleet) {
    return new GatewayConnection(
        scheduler, Draws.drawFromList(scheduler.getRandom(), fleet.listGateways()).getProcess());
  }

  <T> void sendRequest(BiConsumer<GatewayNode, Callback<T>> request, Callback<T> callback) {
    AtomicBoolean completed = new AtomicBoolean();
    BiConsumer<Long, Runnable> responder =
        (delayMicros, response) ->
            scheduler.scheduleMicros(
                delayMicros,
                () -> {
                  if (!completed.getAndSet(true)) {
                    response.run();
                  }
                });
    Callback<T> gatewayCallback =
        Callback.of(
            value -> responder.accept(drawLatencyMicros(), () -> callback.handleSuccess(value)),
            cause -> responder.accept(drawLatencyMicros(), () -> callback.handleFailure(cause)));
    scheduler.scheduleMicros(
        drawLatencyMicros(),
        () -> process.submitTask(() -> request.accept(process.getAgent(), gatewayCallback)));
    responder.accept(
        (process.isAlive() ? TIMEOUT_MILLIS : REFUSAL_MILLIS) * 1_000,
        () -> callback.handleFailure(new IOException("no response")));
  }

  private long drawLatencyMicros() {
    return scheduler.getRandom().nextLong(1, MAX_LATENCY_MICROS);
  }
}
