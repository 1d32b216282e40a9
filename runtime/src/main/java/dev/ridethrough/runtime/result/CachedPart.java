package dev.ridethrough.runtime.result;

/** What the readers of a version share in the cache of {@link ResultStreamer}. */
sealed interface CachedPart permits KeyRangeIndex, RenderedSegment {
  long retainedBytes();
}
