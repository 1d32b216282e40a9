/**
 * The Java client. docs/java-client.md has examples.
 *
 * <p>Every call blocks, and throws {@code ClientException} when it is refused or runs out of
 * retries. After a connection error, a 5xx or {@code requestTimeout} (4 s) without a reply, it goes
 * to the next gateway. After a 429 it waits for {@code Retry-After}. It gives up after {@code
 * retryTimeout} (9 minutes), which is inside the 10 minutes for which gateways repeat a batch's
 * answer.
 *
 * <p>{@code requestTimeout} counts from the last part of a body that was sent or received, so a
 * slow link does not exceed it. Each time that all gateways have timed out it doubles, up to 16
 * times. A doubled timeout lasts beyond 5 s only while the gateway answers {@code /healthz}, so the
 * client is back within seconds of a network outage.
 *
 * <p>A client prefers one gateway, chosen at random or by {@code withPreferredGateway}. It avoids a
 * gateway that has failed until that passes a {@code /readyz} probe, at most one in 3 s.
 *
 * <ul>
 *   <li>{@code setHedgeDelay}: 200 ms; A batch or heartbeat also goes to a second gateway once the
 *       first has answered nothing, or only later requests, for this long, or for twice the mean
 *       latency if that is longer.
 *   <li>{@code setMaxRetryAfter}: 1 minute; The longest {@code Retry-After} that is honored.
 * </ul>
 *
 * <p>The first answer to a hedged request wins, and later requests avoid the silent gateway. A
 * gateway that answers only earlier requests gets five times the delay. While all gateways are
 * slow, the client hedges at most one request in ten. A gateway whose answers to batches have all
 * taken longer than the configured delay for 0.7 s comes last for 15 s. One whose mean latency is
 * 1.5 times another's, plus an eighth of that delay, comes last for up to 30 s.
 *
 * <p>A subscriber's timeout of 250 ms doubles while streams keep failing, up to 6 s, and is 6 s
 * with one gateway.
 */
package dev.ridethrough.client;
