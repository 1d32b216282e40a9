package dev.ridethrough.runtime.ingest;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.TimeParameters;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Reads the {@code Producer-*} headers. A malformed value ends the request with 400. */
final class ProducerHeaderParser {
  private static final String ID = "Producer-Id";
  private static final String INSTANCE = "Producer-Instance";
  private static final String SEQUENCE = "Producer-Sequence";
  private static final String WATERMARK = "Producer-Watermark";

  /** The ledger stores the sequence that it expects next, which must not overflow. */
  private static final long MAX_SEQUENCE = Long.MAX_VALUE - 1;

  private ProducerHeaderParser() {}

  /** Returns null for an anonymous request. */
  static @Nullable ProducerHeaders parseHeaders(ServerRequest request) {
    String id = request.findHeader(ID);
    String sequence = request.findHeader(SEQUENCE);
    String watermark = request.findHeader(WATERMARK);
    if (id == null) {
      if (sequence != null || watermark != null || request.findHeader(INSTANCE) != null) {
        throw createBadRequest(
            "Producer-Instance, Producer-Sequence and Producer-Watermark require Producer-Id");
      }
      return null;
    }
    // A header has no defined encoding beyond ASCII.
    if (!StandardCharsets.US_ASCII.newEncoder().canEncode(id)) {
      throw createBadRequest("Producer-Id has a character that is not ASCII; percent-encode it");
    }
    return new ProducerHeaders(
        checkId(id),
        sequence == null ? null : parseSequence(sequence),
        watermark == null ? null : TimeParameters.parseTime(WATERMARK, watermark),
        parseInstanceHash(request));
  }

  static @Nullable Long parseInstanceHash(ServerRequest request) {
    String instance = request.findHeader(INSTANCE);
    return instance == null ? null : Hashing.xxh3_64().hashCharsToLong(instance);
  }

  static String checkId(String id) {
    int byteCount = id.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount == 0 || byteCount > ProducerHeaders.MAX_ID_BYTES) {
      throw createBadRequest(
          "the producer ID has %d bytes, expected 1 to %d"
              .formatted(byteCount, ProducerHeaders.MAX_ID_BYTES));
    }
    return id;
  }

  private static long parseSequence(String text) {
    long sequence;
    try {
      sequence = Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw createSequenceProblem(text);
    }
    if (sequence < 0 || sequence > MAX_SEQUENCE) {
      throw createSequenceProblem(text);
    }
    return sequence;
  }

  private static ProblemException createSequenceProblem(String text) {
    return createBadRequest(
        "Producer-Sequence=%s is not an integer from 0 to %d".formatted(text, MAX_SEQUENCE));
  }

  private static ProblemException createBadRequest(String detail) {
    return new ProblemException(HttpResponseStatus.BAD_REQUEST, detail);
  }
}
