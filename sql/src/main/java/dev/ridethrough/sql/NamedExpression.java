package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Expression;

/** A column of a table or subquery. */
record NamedExpression(String name, Expression expression) {}
