package dev.ridethrough.simulation.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
public final class Draws {
  private Draws() {}

  /** Returns one of {@code elements}; repeating an element makes it more likely. */
  @SafeVarargs
  public static <T> T drawElement(RandomGenerator random, T... elements) {
    return elements[random.nextInt(elements.length)];
  }

  public static <T> T drawFromList(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a value from 1 to {@code maximum} whose logarithm is uniform. */
  public static long drawLogUniform(RandomGenerator random, long maximum) {
    return (long) StrictMath.pow(maximum + 1.0, random.nextDouble());
  }
}
