package dev.ridethrough.core.plan;

/** Refuses the parts of the plan format that this version cannot execute. */
public final class PlanValidator {

  private PlanValidator() {}

  /** Throws {@link UnsupportedPlanException} with the first construct that cannot be executed. */
  public static void checkPlan(JobPlan plan) {

    plan.queries().forEach(PlanValidator::checkQuery);
  }

  /** Throws {@link UnsupportedPlanException} unless the operators compute certain bounds for it. */
  public static void checkQuery(QueryPlan query) {

    if (!(query.root() instanceof PlanNode.Project project)) {
      throw new UnsupportedPlanException("a root node other than Project");
    }
    if (project.input() instanceof PlanNode.TopN topN) {
      checkInput(topN.input(), topN.function() == PlanNode.TopN.RankFunction.ROW_NUMBER);
    } else {
      checkInput(project.input(), false);
    }
  }

  /** {@code allowsUnlistedRows} is true if the node's rows reach the final ROW_NUMBER unchanged. */
  private static void checkInput(PlanNode node, boolean allowsUnlistedRows) {
    switch (node) {
      case PlanNode.Exchange exchange -> checkExchange(exchange, allowsUnlistedRows);
      case PlanNode.WindowBounds bounds -> checkInput(bounds.input(), allowsUnlistedRows);
      case PlanNode.AggregateScan _ ->
          throw new UnsupportedPlanException("an AggregateScan without an Exchange");
      default -> node.listInputs().forEach(input -> checkInput(input, false));
    }
  }

  private static void checkExchange(PlanNode.Exchange exchange, boolean allowsUnlistedRows) {
    if (!exchange
        .input()
        .equals(new PlanNode.AggregateScan(exchange.reduction().aggregationIndex()))) {
      throw new UnsupportedPlanException("a node between an Exchange and its AggregateScan");
    }
    boolean listsAllRows =
        switch (exchange.reduction()) {
          case Reduction.AllKeys _, Reduction.DistinctCount _, Reduction.LocalTable _ -> true;
          case Reduction.TopMembers _, Reduction.MergedTopMembers _ -> false;
        };
    if (!listsAllRows && !allowsUnlistedRows) {
      throw new UnsupportedPlanException("a ranking reduction that is not the input of a TopN");
    }
  }
}
