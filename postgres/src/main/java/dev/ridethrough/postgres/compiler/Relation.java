package dev.ridethrough.postgres.compiler;

import java.util.List;

/** A query in the engine's SQL. */
record Relation(String sql, List<Output> outputs) {
  /** {@code term} reads the column in an enclosing query. An untyped constant stays one. */
  record Output(String name, Term term) {}

  List<Term> listTerms() {
    return outputs.stream().map(Output::term).toList();
  }
}
