package dev.ridethrough.gateway.batch;

/** A request was refused, and nothing of it was stored. Any other failure leaves that unknown. */
public final class IngestRefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether a retry can succeed. */
  public enum Reason {
    JOB_NOT_FOUND,
    OVERLOADED,
    /** The batch must be parsed again, with the new plan. */
    JOB_UPDATED,
    /** The change would give a table more keys than its limit. */
    TABLE_FULL,
    /** The batch's late records would create more result windows than there is room for. */
    TOO_MANY_WINDOWS,
    /** An earlier attempt has decided the batch, and its response cannot be rebuilt. */
    RESPONSE_UNAVAILABLE
  }

  private final Reason reason;

  public IngestRefusedException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
