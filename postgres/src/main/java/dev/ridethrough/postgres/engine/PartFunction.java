package dev.ridethrough.postgres.engine;

import dev.ridethrough.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBReadableVector;
import org.duckdb.DuckDBWritableVector;
import org.jspecify.annotations.Nullable;

/**
 * Returns one part of a result that is too wide for a decimal. The implementation returns the low
 * and the high word of each part, and the argument after its number is the part's index. The engine
 * requests all parts of one chunk in turn, so they share one computation.
 */
final class PartFunction extends ScalarFunction {
  /** A chunk with more text is computed again for each part. */
  private static final int MAX_RETAINED_TEXT_BYTES = 1 << 18;

  private static final int FIRST_ARGUMENT_INDEX = 2;

  /** The latest chunk of one implementation. */
  @SuppressWarnings("ArrayRecordComponent")
  record Chunk(List<Object> arguments, @Nullable Object[] results) {}

  PartFunction() {
    super(ValueType.DECIMAL);
  }

  @Override
  void computeChunk(
      DuckDBDataChunkReader input, DuckDBWritableVector output, EngineConnection connection) {
    long number = input.vector(0).getLong(0);
    List<Object> arguments = copyArguments(input);
    Chunk chunk = connection.partChunksByNumber.get(number);
    @Nullable Object[] results =
        chunk != null && chunk.arguments.equals(arguments)
            ? chunk.results
            : computeResults(input, FIRST_ARGUMENT_INDEX, connection);
    if (arguments != null) {
      connection.partChunksByNumber.put(number, new Chunk(arguments, results));
    }
    int wordIndex = 2 * Math.toIntExact(input.vector(1).getLong(0));
    VectorMemory memory = VectorMemory.fromWritable(output);
    for (int rowIndex = 0; rowIndex < results.length; rowIndex++) {
      if (results[rowIndex] instanceof long[] words) {
        memory.writeWords(rowIndex, words[wordIndex], words[wordIndex + 1]);
      } else {
        output.setNull(rowIndex);
      }
    }
  }

  /** Returns a list that is equal only for equal arguments, or null if they have too much text. */
  private static @Nullable List<Object> copyArguments(DuckDBDataChunkReader input) {
    List<Object> copy = new ArrayList<>(List.of(input.rowCount()));
    long textBytes = 0;
    for (int index = FIRST_ARGUMENT_INDEX; index < input.columnCount(); index++) {
      DuckDBReadableVector vector = input.vector(index);
      VectorMemory memory = VectorMemory.fromReadable(vector);
      if (vector.getType() != DuckDBColumnType.VARCHAR) {
        copy.add(memory.copyMemory());
        continue;
      }
      ByteWriter texts = new ByteWriter();
      for (int rowIndex = 0; rowIndex < input.rowCount(); rowIndex++) {
        int length = vector.isNull(rowIndex) ? -1 : memory.getTextLength(rowIndex);
        textBytes += length;
        if (textBytes > MAX_RETAINED_TEXT_BYTES) {
          return null;
        }
        texts.writeSignedVarLong(length);
        if (length > 0) {
          int startIndex = texts.reserveBytes(length);
          memory.copyText(rowIndex, texts.getBuffer(), startIndex);
        }
      }
      copy.add(ByteBuffer.wrap(texts.getBuffer(), 0, texts.getLength()));
    }
    return copy;
  }
}
