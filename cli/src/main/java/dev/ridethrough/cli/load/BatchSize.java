package dev.ridethrough.cli.load;

/**
 * The size at which a load's batches are cut. It decides their identity, so it is part of the
 * load's producer ID, and never changes once the load has begun.
 */
enum BatchSize {
  REGULAR(4 << 20, ""),

  /** With a header and a last record, it is below the 1 MiB that nginx accepts by default. */
  SMALL(768 << 10, "-small");

  private final int byteCount;
  private final String producerIdSuffix;

  BatchSize(int byteCount, String producerIdSuffix) {
    this.byteCount = byteCount;
    this.producerIdSuffix = producerIdSuffix;
  }

  static BatchSize fromProducerId(String producerId) {
    return producerId.endsWith(SMALL.producerIdSuffix) ? SMALL : REGULAR;
  }

  int getByteCount() {
    return byteCount;
  }

  String formatProducerId(String regularProducerId) {
    return regularProducerId + producerIdSuffix;
  }
}
