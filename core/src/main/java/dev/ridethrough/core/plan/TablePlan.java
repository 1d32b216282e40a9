package dev.ridethrough.core.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table of versioned rows, which queries read with {@link Expression.Operator#LOOKUP}.
 *
 * @param validFromIndex the TIMESTAMP column from which a row applies, if there is one
 * @param partitioned whether the primary key joins the source's partition key, so that each
 *     partition holds only its own rows. Otherwise every worker has a copy.
 * @param kafka the topic with the table's changes, if there is one
 */
public record TablePlan(
    String name,
    List<Column> columns,
    int primaryKeyIndex,
    @Nullable Integer validFromIndex,
    boolean partitioned,
    @Nullable KafkaEndpoint kafka) {}
