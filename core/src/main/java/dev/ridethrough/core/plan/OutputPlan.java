package dev.ridethrough.core.plan;

import java.util.List;

/** How the merged reductions of a query become its result: expressions, HAVING and ranking. */
public record OutputPlan(List<Column> keyColumns, List<Column> rowColumns) {}
