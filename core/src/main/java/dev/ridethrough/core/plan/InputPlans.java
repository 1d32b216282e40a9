package dev.ridethrough.core.plan;

import dev.ridethrough.core.codec.JsonCodec;

/** The plans with which a client checks records exactly as a gateway does. */
public record InputPlans(JobPlan submitted, JobPlan current) {
  public static final int FORMAT_VERSION = 2;

  public static InputPlans decodePlans(byte[] bytes) {
    return JsonCodec.decodeValue(FORMAT_VERSION, bytes, InputPlans.class);
  }

  public byte[] encodePlans() {
    return JsonCodec.encodeValue(FORMAT_VERSION, this);
  }
}
