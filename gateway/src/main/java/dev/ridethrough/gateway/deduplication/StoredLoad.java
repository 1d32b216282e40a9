package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.JsonCodec;

/**
 * The batches that a job has of one load of {@code ridethrough ingest}.
 *
 * @param nextSequence the first sequence without a commit
 * @param laterSequenceBits bit {@code n} is set if {@code nextSequence + n} has a commit
 * @param planVersion that of the first commit
 * @param commitTimeMillis that of the last commit. For a load without one, the time up to which the
 *     ledger may have forgotten its commits, or 0.
 */
public record StoredLoad(
    long nextSequence, long laterSequenceBits, int planVersion, long commitTimeMillis) {
  public static final String PRODUCER_PREFIX = "file-";
  private static final int FORMAT_VERSION = 1;

  public static StoredLoad decodeLoad(byte[] bytes) {
    return JsonCodec.decodeValue(FORMAT_VERSION, bytes, StoredLoad.class);
  }

  public byte[] encodeLoad() {
    return JsonCodec.encodeValue(FORMAT_VERSION, this);
  }

  /** Returns the sequence after the highest one with a commit. */
  public long computeEndSequence() {
    return nextSequence + Long.SIZE - Long.numberOfLeadingZeros(laterSequenceBits);
  }

  /** A load has far fewer batches in flight than there are bits. */
  StoredLoad addSequence(long sequence, long timeMillis) {
    long distance = sequence - nextSequence;
    long bits =
        laterSequenceBits | (distance >= 0 && distance < Long.SIZE - 1 ? 1L << distance : 0);
    int connectedCount = Long.numberOfTrailingZeros(~bits);
    return new StoredLoad(
        nextSequence + connectedCount, bits >>> connectedCount, planVersion, timeMillis);
  }
}
