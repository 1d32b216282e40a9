package dev.ridethrough.gateway.table;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.table.OrderedAppender;
import dev.ridethrough.core.table.TableShards;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.ledger.LedgerClient;
import dev.ridethrough.gateway.ledger.TableVersions;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Copies the committed changes of a job's tables from the ledger to every shard. The gateway that
 * committed a change does so at once, and any other if the ledger shows no publication in time.
 *
 * <p>A join after an aggregation must know that no further change applies to a window. So in such a
 * job every gateway also publishes each close.
 */
final class TablePublisher {
  private static final long MIN_INTERVAL_MILLIS = 25;
  private static final long TAKEOVER_DELAY_MILLIS = 200;

  private final NodeEnvironment environment;
  private final UUID jobId;
  private final LedgerClient ledger;

  /** The version up to which this gateway is responsible for the publication. */
  private long ownedVersion;

  private long publishedVersion;
  private long publishedUntilMillis;
  private int checkedPlanVersion = -1;
  private boolean publishesCloses;
  private long watchedVersion;
  private long watchDeadlineMillis;
  private long nextAppendMillis = Long.MIN_VALUE;

  TablePublisher(NodeEnvironment environment, UUID jobId, LedgerClient ledger) {
    this.environment = environment;
    this.jobId = jobId;
    this.ledger = ledger;
  }

  void takeOwnership(long version) {
    ownedVersion = Math.max(ownedVersion, version);
  }

  void publishIfDue() {
    TableVersions versions = ledger.getState().getTables();
    long nowMillis = environment.clock().getMonotonicMillis();
    if (publishedVersion > versions.getPublishedVersion()) {
      ledger.submitUnlessPending(this, new LedgerCommand.ConfirmTables(publishedVersion));
    }
    long afterVersion = Math.max(publishedVersion, versions.getPublishedVersion());
    if (watchedVersion <= afterVersion) {
      watchedVersion = versions.getVersion();
      watchDeadlineMillis = nowMillis + TAKEOVER_DELAY_MILLIS;
    } else if (nowMillis >= watchDeadlineMillis) {
      takeOwnership(watchedVersion);
    }
    long closingMillis = ledger.getState().getClosingMillis();
    long untilMillis = versions.computeCompleteUntilMillis(closingMillis);
    boolean isDue =
        ownedVersion > afterVersion
            || (untilMillis > publishedUntilMillis && joinsAfterAggregation());
    if (!isDue || nowMillis < nextAppendMillis) {
      return;
    }
    nextAppendMillis = Long.MAX_VALUE;
    long version = versions.getVersion();
    List<List<byte[]>> records =
        IntStream.range(0, TableShards.fromPlan(ledger.getState().getPlan()).getShardCount())
            .mapToObj(
                shard ->
                    List.of(
                        versions
                            .createPublication(shard, afterVersion, closingMillis)
                            .encodeRecord()))
            .toList();
    OrderedAppender.appendToShards(
        environment.log(),
        jobId,
        records,
        Callback.of(
            _ -> {
              publishedVersion = version;
              publishedUntilMillis = untilMillis;
              nextAppendMillis = nowMillis + MIN_INTERVAL_MILLIS;
            },
            _ ->
                nextAppendMillis = environment.clock().getMonotonicMillis() + MIN_INTERVAL_MILLIS));
  }

  private boolean joinsAfterAggregation() {
    JobPlan plan = ledger.getState().getPlan();
    if (checkedPlanVersion != plan.getVersion()) {
      checkedPlanVersion = plan.getVersion();
      publishesCloses =
          plan.queries().stream()
              .flatMap(QueryPlan::streamExpressions)
              .anyMatch(Lookup::containsLookup);
    }
    return publishesCloses;
  }
}
