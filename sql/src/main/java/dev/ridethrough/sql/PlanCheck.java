package dev.ridethrough.sql;

import dev.ridethrough.core.expression.ExpressionCompiler;
import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.plan.PlanValidator;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.UnsupportedPlanException;

/** Refuses at submission a plan that would suspend its job when the first window closes. */
final class PlanCheck {
  private PlanCheck() {}

  /** Validates the nodes of {@code query} and compiles their expressions, as a worker does. */
  static void checkQuery(QueryPlan query) {
    ExpressionCompiler<Integer> compiler =
        new ExpressionCompiler<>(
            _ -> _ -> null, ExpressionCompiler.ErrorMode.RETURN_NULL, () -> TableReader.EMPTY);
    try {
      PlanValidator.checkQuery(query);
      compiler.compileExpressions(query.streamExpressions().toList());
    } catch (UnsupportedPlanException | IllegalArgumentException error) {
      throw new QueryException(
          SqlErrorCode.NOT_SUPPORTED, 0, "its plan cannot run: " + error.getMessage());
    }
  }
}
