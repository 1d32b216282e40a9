package dev.ridethrough.postgres.compiler;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call of a {@link JavaFunction} by the engine. An argument that the engine would hold as a sort
 * key is computed in the same call if Java computes it, since that text is slow to write and read.
 *
 * @param identity is equal for calls that give equal results for equal inputs
 * @param inputs the terms that the engine passes
 */
record JavaCall(Object identity, List<Term> inputs, Evaluator evaluator) {
  /** Computes a value from the engine's values, of which its own start at {@code startIndex}. */
  interface Evaluator {
    @Nullable Object computeValue(@Nullable Object[] inputValues, int startIndex);
  }

  /** If {@code isStrict}, the result is NULL if an argument is. */
  static JavaCall createCall(
      Compilation compilation,
      Object functionIdentity,
      List<Term> arguments,
      boolean isStrict,
      JavaFunction function) {
    List<Object> identity = new ArrayList<>(List.of(functionIdentity));
    List<Term> inputs = new ArrayList<>();
    Evaluator[] evaluators = new Evaluator[arguments.size()];
    int[] offsets = new int[arguments.size()];
    for (int index = 0; index < evaluators.length; index++) {
      JavaCall argument = fromArgument(compilation, arguments.get(index));
      identity.add(argument.identity);
      evaluators[index] = argument.evaluator;
      offsets[index] = inputs.size();
      inputs.addAll(argument.inputs);
    }
    return new JavaCall(
        identity,
        inputs,
        (inputValues, startIndex) -> {
          @Nullable Object[] values = new Object[evaluators.length];
          boolean hasNull = false;
          for (int index = 0; index < values.length; index++) {
            values[index] =
                evaluators[index].computeValue(inputValues, startIndex + offsets[index]);
            hasNull |= values[index] == null;
          }
          return hasNull && isStrict
              ? null
              : function.computeValue(new Arguments(compilation, values));
        });
  }

  /**
   * Returns a call that computes only the one of {@code alternatives} whose index is {@code
   * choice}. The engine, too, evaluates only the inputs of that one.
   */
  static JavaCall createChoice(Compilation compilation, Term choice, List<Term> alternatives) {
    List<JavaCall> calls =
        alternatives.stream().map(each -> fromArgument(compilation, each)).toList();
    List<Term> inputs = new ArrayList<>(List.of(choice));
    int[] offsets = new int[calls.size()];
    for (int index = 0; index < offsets.length; index++) {
      offsets[index] = inputs.size();
      String template = "CASE WHEN %s = " + index + " THEN %s END";
      for (Term input : calls.get(index).inputs) {
        inputs.add(
            input.isColumn() ? input : Term.formatTerm(input.type(), template, choice, input));
      }
    }
    return new JavaCall(
        List.of("choice", calls.stream().map(JavaCall::identity).toList()),
        inputs,
        (inputValues, startIndex) -> {
          int index = ((Long) Objects.requireNonNull(inputValues[startIndex])).intValue();
          return calls.get(index).evaluator.computeValue(inputValues, startIndex + offsets[index]);
        });
  }

  /** Returns how a call gets the value of {@code argument}. */
  static JavaCall fromArgument(Compilation compilation, Term argument) {
    if (argument.constant() != null) {
      Object constant = argument.findValue();
      return new JavaCall(List.of(argument.sql(), argument.type()), List.of(), (_, _) -> constant);
    }
    if (compilation.findInlinableCall(argument) instanceof JavaCall call) {
      return new JavaCall(List.of(call.identity, argument.type()), call.inputs, call.evaluator);
    }
    DataType type = argument.type();
    return new JavaCall(
        type,
        List.of(argument),
        (inputValues, index) ->
            inputValues[index] instanceof Object value
                ? EngineValues.decodeValue(value, type)
                : null);
  }
}
