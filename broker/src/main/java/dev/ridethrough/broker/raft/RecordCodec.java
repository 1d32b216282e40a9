package dev.ridethrough.broker.raft;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A binary encoding that follows a type's declaration: a record is its components in order, and a
 * sealed interface or an enum is the index of its case. So the declarations of a stored type are
 * its format, and a stored sealed interface needs a {@code permits} clause.
 *
 * <p>A decoder reads an Optional beyond the end as empty. So a stored type that gains a trailing
 * Optional still reads its earlier version.
 */
public final class RecordCodec<T> {
  private interface Encoder {
    void writeValue(ByteWriter writer, Object value) throws ReflectiveOperationException;
  }

  private interface Decoder {
    Object readValue(ByteReader reader) throws ReflectiveOperationException;
  }

  private record Coder(Encoder encoder, Decoder decoder) {
    void writeValue(ByteWriter writer, Object value) {
      try {
        encoder.writeValue(writer, value);
      } catch (ReflectiveOperationException cause) {
        throw new IllegalStateException("cannot encode " + value.getClass(), cause);
      }
    }

    Object readValue(ByteReader reader) {
      try {
        return decoder.readValue(reader);
      } catch (ReflectiveOperationException cause) {
        throw new FormatException("a constructor rejected the decoded values: " + cause.getCause());
      }
    }
  }

  private static final Coder LONG_CODER =
      new Coder(
          (writer, value) -> writer.writeSignedVarLong((long) value),
          ByteReader::readSignedVarLong);
  private static final Coder BOOLEAN_CODER =
      new Coder((writer, value) -> writer.writeBoolean((boolean) value), ByteReader::readBoolean);
  private static final Map<Type, Coder> SCALAR_CODERS =
      Map.of(
          long.class,
          LONG_CODER,
          Long.class,
          LONG_CODER,
          int.class,
          new Coder(
              (writer, value) -> writer.writeSignedVarLong((int) value),
              reader -> (int) reader.readSignedVarLong()),
          boolean.class,
          BOOLEAN_CODER,
          Boolean.class,
          BOOLEAN_CODER,
          String.class,
          new Coder((writer, value) -> writer.writeString((String) value), ByteReader::readString),
          byte[].class,
          new Coder((writer, value) -> writer.writeBytes((byte[]) value), ByteReader::readBytes));

  private final Class<T> type;
  private final Coder coder;

  public RecordCodec(Class<T> type) {
    this.type = type;
    coder = createCoder(type);
  }

  public void writeValue(ByteWriter writer, T value) {
    coder.writeValue(writer, value);
  }

  public T readValue(ByteReader reader) {
    return type.cast(coder.readValue(reader));
  }

  public byte[] encodeValue(T value) {
    return encodeValue(value, 0);
  }

  /** {@code expectedBytes} saves the repeated growth of the buffer. */
  public byte[] encodeValue(T value, int expectedBytes) {
    ByteWriter writer = new ByteWriter(256 + expectedBytes);
    writeValue(writer, value);
    // A large final array grows the buffer to the exact length, which saves its second copy.
    return writer.getLength() == writer.getBuffer().length
        ? writer.getBuffer()
        : writer.toByteArray();
  }

  public T decodeValue(byte[] bytes) {
    return readValue(new ByteReader(bytes));
  }

  private static Coder createCoder(Type type) {
    Coder scalar = SCALAR_CODERS.get(type);
    if (scalar != null) {
      return scalar;
    }
    if (type instanceof ParameterizedType container) {
      return createContainerCoder(container);
    }
    Class<?> declaration = (Class<?>) type;
    if (declaration.isEnum()) {
      List<?> constants = List.of(declaration.getEnumConstants());
      return new Coder(
          (writer, value) -> writer.writeByte(constants.indexOf(value)),
          reader -> readCase(reader, constants));
    }
    return declaration.isSealed() ? createSealedCoder(declaration) : createRecordCoder(declaration);
  }

  private static Coder createContainerCoder(ParameterizedType type) {
    Coder element = createCoder(type.getActualTypeArguments()[0]);
    return type.getRawType() == Optional.class
        ? new Coder(
            (writer, value) ->
                writer.writeOptional(
                    ((Optional<?>) value).orElse(null), item -> element.writeValue(writer, item)),
            reader ->
                reader.getRemainingBytes() == 0
                    ? Optional.empty()
                    : Optional.ofNullable(reader.readOptional(() -> element.readValue(reader))))
        : new Coder(
            (writer, value) ->
                writer.writeList((List<?>) value, item -> element.writeValue(writer, item)),
            reader -> reader.readList(() -> element.readValue(reader)));
  }

  private static Coder createSealedCoder(Class<?> type) {
    List<Class<?>> cases = List.of(type.getPermittedSubclasses());
    List<Coder> coders = cases.stream().map(RecordCodec::createCoder).toList();
    return new Coder(
        (writer, value) -> {
          int caseIndex = 0;
          while (!cases.get(caseIndex).isInstance(value)) {
            caseIndex++;
          }
          coders.get(caseIndex).writeValue(writer.writeByte(caseIndex), value);
        },
        reader -> readCase(reader, coders).readValue(reader));
  }

  private static Coder createRecordCoder(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<Coder> coders =
        components.stream().map(component -> createCoder(component.getGenericType())).toList();
    List<Method> accessors = components.stream().map(RecordComponent::getAccessor).toList();
    accessors.forEach(accessor -> accessor.setAccessible(true));
    Constructor<?> constructor;
    try {
      constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException cause) {
      throw new IllegalArgumentException(type + " has no canonical constructor", cause);
    }
    constructor.setAccessible(true);
    return new Coder(
        (writer, value) -> {
          for (int index = 0; index < coders.size(); index++) {
            coders.get(index).writeValue(writer, accessors.get(index).invoke(value));
          }
        },
        reader -> {
          Object[] arguments = new Object[coders.size()];
          Arrays.setAll(arguments, index -> coders.get(index).readValue(reader));
          return constructor.newInstance(arguments);
        });
  }

  private static <C> C readCase(ByteReader reader, List<C> cases) {
    int caseIndex = reader.readByte();
    if (caseIndex >= cases.size()) {
      throw new FormatException(
          "caseIndex=%d, expected less than %d".formatted(caseIndex, cases.size()));
    }
    return cases.get(caseIndex);
  }
}
