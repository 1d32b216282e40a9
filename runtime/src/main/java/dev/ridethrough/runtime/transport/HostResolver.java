package dev.ridethrough.runtime.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Looks up host names. Every method may block. */
@FunctionalInterface
interface HostResolver {
  InetAddress[] resolveHost(String host) throws UnknownHostException;

  /** Returns false if the lookup fails, so that an outage of the DNS closes no connection. */
  default boolean hasLeftAddress(String host, InetAddress address) {
    try {
      return !List.of(resolveHost(host)).contains(address);
    } catch (UnknownHostException _) {
      return false;
    }
  }
}
