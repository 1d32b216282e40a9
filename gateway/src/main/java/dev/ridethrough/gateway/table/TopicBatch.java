package dev.ridethrough.gateway.table;

import dev.ridethrough.core.table.TableChange;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableTopic;
import org.jspecify.annotations.Nullable;

/**
 * A change from a table's Kafka topic, and the topic's state after it.
 *
 * @param part null unless the change belongs to a reload
 */
public record TopicBatch(
    long requestId, TableChange change, TableTopic topic, TableCommit.@Nullable Part part) {
  /** Only {@code APPLIED} has had an effect, and only {@code DELAYED} may still have one. */
  public enum Outcome {
    APPLIED,
    /** The ledger has not accepted it yet. */
    DELAYED,
    /** Another reader has committed first. */
    SUPERSEDED,
    TABLE_FULL,
    /** The reload's earlier parts have expired, or it is too large. */
    LOAD_DROPPED
  }
}
