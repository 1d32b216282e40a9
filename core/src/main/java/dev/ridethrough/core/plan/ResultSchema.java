package dev.ridethrough.core.plan;

import java.util.List;

/**
 * The served columns of a query. Its root node outputs the key columns, then the row columns, and
 * then any further columns, which are not served but must also be within the error budget.
 */
public record ResultSchema(List<Column> keyColumns, List<Column> rowColumns) {}
