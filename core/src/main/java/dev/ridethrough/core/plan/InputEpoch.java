package dev.ridethrough.core.plan;

import java.util.List;

/**
 * How the rows from an event time on, up to the next epoch, are parsed and stored. It depends on a
 * row's event time alone, so attempts at a batch before and after an update store the same blocks.
 *
 * @param planVersion the version that added the epoch
 * @param queryIndexes the queries whose window boundaries the panes respect
 * @param sourceColumnCount the leading source columns that are parsed
 * @param derivedColumnCount the leading derived columns that a block stores
 */
public record InputEpoch(
    int planVersion,
    long fromMillis,
    long paneMillis,
    List<Integer> queryIndexes,
    int sourceColumnCount,
    int derivedColumnCount) {}
