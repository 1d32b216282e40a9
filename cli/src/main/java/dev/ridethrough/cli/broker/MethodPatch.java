package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Creates transforms of the bytecode of one instance method of Kafka. */
record MethodPatch(ClassDesc owner, MethodModel method) {
  /** Throws unless {@code original} has exactly one method named {@code methodName}. */
  static MethodPatch findMethod(ClassModel original, String methodName)
      throws NoSuchMethodException {
    ClassDesc owner = original.thisClass().asSymbol();
    List<MethodModel> methods =
        original.methods().stream()
            .filter(method -> method.methodName().equalsString(methodName))
            .toList();
    if (methods.size() != 1) {
      throw new NoSuchMethodException(
          "Kafka's %s has %d methods named %s, expected 1"
              .formatted(owner.displayName(), methods.size(), methodName));
    }
    return new MethodPatch(owner, methods.getFirst());
  }

  /**
   * Makes the method first call the static method {@code hookName}, with its receiver and its
   * parameters at {@code parameterIndexes}.
   */
  ClassTransform insertCall(Class<?> hookClass, String hookName, int... parameterIndexes) {
    return transformCode(
        new CodeTransform() {
          @Override
          public void atStart(CodeBuilder builder) {
            List<ClassDesc> argumentTypes = new ArrayList<>(List.of(owner));
            builder.aload(builder.receiverSlot());
            for (int index : parameterIndexes) {
              ClassDesc type = method.methodTypeSymbol().parameterType(index);
              builder.loadLocal(TypeKind.from(type), builder.parameterSlot(index));
              argumentTypes.add(type);
            }
            builder.invokestatic(
                ClassDesc.of(hookClass.getName()),
                hookName,
                MethodTypeDesc.of(ConstantDescs.CD_void, argumentTypes));
          }

          @Override
          public void accept(CodeBuilder builder, CodeElement element) {
            builder.with(element);
          }
        });
  }

  /** Throws unless exactly one element matches. {@code description} names the matches in plural. */
  ClassTransform replaceElement(
      String description, Predicate<CodeElement> matcher, Consumer<CodeBuilder> replacement)
      throws NoSuchMethodException {
    long matchCount = method.code().orElseThrow().elementStream().filter(matcher).count();
    if (matchCount != 1) {
      throw new NoSuchMethodException(
          "Kafka's %s.%s has %d %s, expected 1"
              .formatted(owner.displayName(), method.methodName(), matchCount, description));
    }
    return transformCode(
        (builder, element) -> {
          if (matcher.test(element)) {
            replacement.accept(builder);
          } else {
            builder.with(element);
          }
        });
  }

  /** Avoids {@code transformingMethodBodies}, whose {@code andThen} intersects the two filters. */
  private ClassTransform transformCode(CodeTransform transform) {
    return (builder, element) -> {
      if (element instanceof MethodModel candidate
          && candidate.methodName().equalsString(method.methodName().stringValue())) {
        builder.transformMethod(candidate, MethodTransform.transformingCode(transform));
      } else {
        builder.with(element);
      }
    };
  }
}
