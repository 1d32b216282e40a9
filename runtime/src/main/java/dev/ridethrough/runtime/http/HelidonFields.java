package dev.ridethrough.runtime.http;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** Reflective access to the private fields of Helidon for which it has no API. */
final class HelidonFields {
  private HelidonFields() {}

  static void writeField(Field field, Object owner, @Nullable Object value) {
    try {
      field.set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot write " + field, e);
    }
  }

  static Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }

  static Field findField(String className, String fieldName) {
    try {
      Field field = Class.forName(className).getDeclaredField(fieldName);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "this version of Helidon has no field %s.%s".formatted(className, fieldName), e);
    }
  }
}
