package dev.ridethrough.core.time;

import dev.ridethrough.core.node.Clock;

/** A rate limit that admits work while its balance is positive, and lets one item overdraw it. */
public final class TokenBucket {
  private final Clock clock;
  private final double burstSeconds;
  private double tokensPerSecond;
  private double balance;
  private long refillTimeNanos;

  public TokenBucket(Clock clock, double tokensPerSecond, double burstSeconds) {
    this.clock = clock;
    this.tokensPerSecond = tokensPerSecond;
    this.burstSeconds = burstSeconds;
    balance = tokensPerSecond * burstSeconds;
    refillTimeNanos = clock.getNanos();
  }

  public void setRate(double newTokensPerSecond) {
    refillBalance();
    tokensPerSecond = newTokensPerSecond;
  }

  /** Returns whether the balance exceeds {@code fraction} of the burst size. */
  public boolean exceedsFraction(double fraction) {
    refillBalance();
    return balance > fraction * tokensPerSecond * burstSeconds;
  }

  public void takeTokens(double tokenCount) {
    balance -= tokenCount;
  }

  private void refillBalance() {
    long nowNanos = clock.getNanos();
    double refill = (nowNanos - refillTimeNanos) * 1e-9 * tokensPerSecond;
    balance = Math.min(tokensPerSecond * burstSeconds, balance + refill);
    refillTimeNanos = nowNanos;
  }
}
