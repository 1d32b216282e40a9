package dev.ridethrough.postgres.compiler;

import java.util.List;

/** One overload of a function or an operator. The scales of its types mean nothing. */
public record Signature(
    String name, List<DataType> parameters, DataType result, Implementation implementation) {
  /** Takes arguments that have the types of the parameters. */
  interface Implementation {
    Term compileCall(Compilation compilation, List<Term> arguments);
  }
}
