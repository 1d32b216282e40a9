package dev.ridethrough.core.plan;

/** The plan format can express a construct that this version cannot execute. */
public final class UnsupportedPlanException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnsupportedPlanException(String construct) {
    super("the plan has %s, which this version cannot execute".formatted(construct));
  }

  public UnsupportedPlanException(PlanNode node) {
    this("the node " + node.getClass().getSimpleName());
  }
}
