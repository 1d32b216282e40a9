package dev.ridethrough.core.state.operator;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The certificate of what backups left out of one group. Only additive measures are ever omitted.
 *
 * @param memberCount at most this many members, none of them NULL, are present but not listed
 * @param minimumMemberCount the group has at least this many non-NULL members
 * @param lowerBounds by measure: at most 0, and at most what was omitted of any one member
 * @param upperBounds by measure: at least 0, and at least what was omitted of any one member
 */
record Omission(long memberCount, long minimumMemberCount, long[] lowerBounds, long[] upperBounds) {
  /** Writes the omissions of {@code groups}, in that order. */
  static void writeOmissions(
      ByteWriter writer, @Nullable Omission[] omissions, int[] groups, int measureCount) {
    int[] positions =
        IntStream.range(0, groups.length)
            .filter(index -> omissions[groups[index]] != null)
            .toArray();
    IntegerCodec.writeIndexes(writer, positions);
    long[][] fields = new long[2 + 2 * measureCount][positions.length];
    for (int row = 0; row < positions.length; row++) {
      Omission omission = Objects.requireNonNull(omissions[groups[positions[row]]]);
      fields[0][row] = omission.memberCount;
      fields[1][row] = omission.minimumMemberCount;
      for (int index = 0; index < measureCount; index++) {
        fields[2 + 2 * index][row] = -omission.lowerBounds[index];
        fields[3 + 2 * index][row] = omission.upperBounds[index];
      }
    }
    for (long[] field : fields) {
      IntegerCodec.writeLongs(writer, field, field.length);
    }
  }

  static @Nullable Omission[] readOmissions(ByteReader reader, int groupCount, int measureCount) {
    int[] positions = IntegerCodec.readIndexes(reader, groupCount);
    long[][] fields = new long[2 + 2 * measureCount][];
    Arrays.setAll(fields, _ -> IntegerCodec.readLongs(reader, positions.length));
    if (Arrays.stream(fields).flatMapToLong(Arrays::stream).anyMatch(value -> value < 0)) {
      throw new FormatException("an omission has a negative count or bounds that exclude 0");
    }
    @Nullable Omission[] omissions = new Omission[groupCount];
    for (int row = 0; row < positions.length; row++) {
      Omission omission =
          new Omission(
              fields[0][row], fields[1][row], new long[measureCount], new long[measureCount]);
      for (int index = 0; index < measureCount; index++) {
        omission.lowerBounds[index] = -fields[2 + 2 * index][row];
        omission.upperBounds[index] = fields[3 + 2 * index][row];
      }
      omissions[positions[row]] = omission;
    }
    return omissions;
  }

  /** Returns the certificate of the union of two disjoint sets of rows. */
  Omission addOmission(Omission other) {
    return combineOmission(other, Math::addExact, Math::addExact);
  }

  /** Returns a certificate that also covers what an earlier backup of the same rows left out. */
  Omission includeOmission(Omission earlier) {
    return combineOmission(earlier, Math::min, Math::max);
  }

  private Omission combineOmission(
      Omission other, LongBinaryOperator lowerOperator, LongBinaryOperator upperOperator) {
    long[] lowers = new long[lowerBounds.length];
    long[] uppers = new long[upperBounds.length];
    for (int index = 0; index < lowers.length; index++) {
      lowers[index] = lowerOperator.applyAsLong(lowerBounds[index], other.lowerBounds[index]);
      uppers[index] = upperOperator.applyAsLong(upperBounds[index], other.upperBounds[index]);
    }
    return new Omission(
        Math.addExact(memberCount, other.memberCount),
        Math.max(minimumMemberCount, other.minimumMemberCount),
        lowers,
        uppers);
  }
}
