package dev.ridethrough.postgres.engine;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.runtime.result.RowCursor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A statement in the engine's SQL, with everything that its text refers to by number.
 *
 * @param decoders turn each column's values into those of its field
 * @param namesByAlias has the client's name for each generated one, for error messages
 * @param warningCheck returns the warning that the rows read so far need, or null
 */
public record QueryPlan(
    String sql,
    List<Field> fields,
    List<UnaryOperator<Object>> decoders,
    List<Scan> scans,
    List<ScalarFunction.Implementation> functions,
    Map<String, String> namesByAlias,
    Supplier<@Nullable String> warningCheck) {
  /** The engine may open it several times, with the indexes of the columns that it reads. */
  public record Scan(List<Column> columns, Function<BitSet, RowCursor> opener) {}
}
