package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import java.math.BigInteger;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/** Reads N from the condition that follows ROW_NUMBER in a top-N query. */
final class RankingLimit {
  static final String USAGE = "after ROW_NUMBER or RANK, the only condition is rownum <= N";

  private RankingLimit() {}

  static int readLimit(SqlNode node, Expression condition, Expression rowNumber) {
    if (condition instanceof Call call && call.operands().size() == 2) {
      Expression left = call.operands().getFirst();
      Expression right = call.operands().getLast();
      Expression one = new Literal("1", Expressions.BIGINT);
      Expression lowerBound =
          new Call(Operator.GREATER_OR_EQUAL, List.of(rowNumber, one), Expressions.BOOLEAN);
      boolean rowNumberFirst = left.equals(rowNumber);
      Expression bound = rowNumberFirst ? right : left;
      Operator operator = call.operator();
      if (operator == Operator.AND && left.equals(lowerBound)) {
        return readLimit(node, right, rowNumber);
      }
      if ((rowNumberFirst || right.equals(rowNumber))
          && bound instanceof Literal(String text, var type)
          && type.equals(Expressions.BIGINT)) {
        if (operator == (rowNumberFirst ? Operator.LESS_OR_EQUAL : Operator.GREATER_OR_EQUAL)
            || (operator == Operator.EQUAL && bound.equals(one))) {
          return checkLimit(node, new BigInteger(text));
        }
        if (operator == (rowNumberFirst ? Operator.LESS_THAN : Operator.GREATER_THAN)) {
          return checkLimit(node, new BigInteger(text).subtract(BigInteger.ONE));
        }
      }
    }
    throw QueryException.refuseConstruct(node, "this filter on a ranking", USAGE);
  }

  private static int checkLimit(SqlNode node, BigInteger limit) {
    if (limit.signum() <= 0 || limit.compareTo(BigInteger.valueOf(Limits.MAX_RANKING_LIMIT)) > 0) {
      throw new QueryException(
          SqlErrorCode.LIMIT_EXCEEDED,
          node,
          "a ranking has 1 to %d rows, not %d".formatted(Limits.MAX_RANKING_LIMIT, limit));
    }
    return limit.intValue();
  }
}
