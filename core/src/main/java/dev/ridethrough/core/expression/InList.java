package dev.ridethrough.core.expression;

import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * An OR of equalities between one value and literals, which is how a plan holds {@code IN}. It is
 * evaluated by one lookup.
 *
 * @param constants the values of the literals other than NULL
 * @param type the operands' type with the largest scale
 */
record InList(Expression value, List<Object> constants, boolean hasNull, ColumnType type) {
  /** Returns null unless {@code call} has that form. */
  static @Nullable InList fromCall(Call call) {
    if (call.operator() != Operator.OR
        || !(call.operands().getFirst() instanceof Call first)
        || first.operator() != Operator.EQUAL) {
      return null;
    }
    Expression value = first.operands().getFirst();
    ColumnType type = value.type();
    List<Object> constants = new ArrayList<>();
    for (Expression operand : call.operands()) {
      if (!(operand instanceof Call equality
          && equality.operator() == Operator.EQUAL
          && equality.operands().getLast() instanceof Literal literal
          && equality.operands().getFirst().equals(value))) {
        return null;
      }
      if (Values.parseLiteral(literal) instanceof Object constant) {
        constants.add(constant);
        type = literal.type().scale() > type.scale() ? literal.type() : type;
      }
    }
    return new InList(value, constants, constants.size() < call.operands().size(), type);
  }

  /** {@code intervalTest} evaluates the OR itself, for a row whose value is uncertain. */
  <R> CompiledExpression<R> compileTest(
      CompiledExpression<R> compiledValue, CompiledExpression<R> intervalTest) {
    // A sorted set makes 7 and 7.0 equal.
    Set<Object> set =
        type.kind() == ColumnType.Kind.VARCHAR
            ? new HashSet<>()
            : new TreeSet<>(Values::compareValues);
    set.addAll(constants);
    return row ->
        switch (compiledValue.evaluateRow(row)) {
          case null -> null;
          case Uncertain _ -> intervalTest.evaluateRow(row);
          case Object exact when set.contains(exact) -> true;
          default -> hasNull ? null : false;
        };
  }

  /** {@code column} has the value in the stored form of {@link #type}. */
  LongColumn testColumn(LongColumn column, int rowCount) {
    LongColumn stored = LongColumn.fromValues(constants.size(), type, constants::get);
    // A sparse set has few collisions, whose branches are mispredicted.
    LongSet set = new LongOpenHashSet(8 * constants.size());
    for (int index = 0; index < constants.size(); index++) {
      // A constant beyond 64 bits equals no resolved row.
      if (!stored.unresolvedRows().get(index)) {
        set.add(stored.values()[index]);
      }
    }
    LongColumn result =
        new LongColumn(
            new long[rowCount], (BitSet) column.nullRows().clone(), column.unresolvedRows());
    for (int row = 0; row < rowCount; row++) {
      result.values()[row] = set.contains(column.values()[row]) ? 1 : 0;
      if (hasNull && result.values()[row] == 0) {
        result.nullRows().set(row);
      }
    }
    return result;
  }
}
