package dev.ridethrough.sql;

import java.util.List;

/** A FROM clause or subquery: its columns, and the state whose variables they refer to. */
record Stage(QueryState state, Relation relation) {
  List<NamedExpression> listColumns() {
    return relation.columns();
  }

  Stage withRelation(Relation newRelation) {
    return new Stage(state, newRelation);
  }
}
