package dev.ridethrough.core.checkpoint;

import java.util.List;

/** Identifies an operator in stored data. An update of the job changes no operator's queries. */
public record OperatorKey(int aggregationIndex, List<Integer> queryIndexes) {}
