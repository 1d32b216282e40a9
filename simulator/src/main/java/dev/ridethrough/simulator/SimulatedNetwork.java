package dev.ridethrough.simulator;

import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Carries messages between processes, and loses, repeats, delays and blocks them. */
public final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final Map<String, SimulatedProcess<?>> listeners = new HashMap<>();
  private final Map<String, Set<SimulatedProcess<?>>> sendersByAddress = new HashMap<>();
  private final Set<String> refusingAddresses = new HashSet<>();
  private final List<BiPredicate<NodeIdentity, NodeIdentity>> partitions = new ArrayList<>();
  private final List<Consumer<byte[]>> gatewayMergeListeners = new ArrayList<>();
  private final long[] byteCounts = new long[Channel.values().length];
  private LinkConditions conditions = LinkConditions.HEALTHY;
  private BiConsumer<Channel, byte[]> sendListener = (_, _) -> {};

  SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void setConditions(LinkConditions newConditions) {
    conditions = newConditions;
  }

  /** Drops the messages whose sender and receiver match, until the returned action is run. */
  public Runnable addPartition(BiPredicate<NodeIdentity, NodeIdentity> blocksLink) {
    partitions.add(blocksLink);
    return () -> partitions.remove(blocksLink);
  }

  /** Calls {@code listener} with each message that a gateway sends to a merger. */
  public void addGatewayMergeListener(Consumer<byte[]> listener) {
    gatewayMergeListeners.add(listener);
  }

  public long getSentBytes(Channel channel) {
    return byteCounts[channel.ordinal()];
  }

  /** {@code listener} sees each message that is sent, and must not modify it. */
  public void setSendListener(BiConsumer<Channel, byte[]> listener) {
    sendListener = listener;
  }

  void addListener(SimulatedProcess<?> process) {
    listeners.put(process.getIdentity().address(), process);
    refusingAddresses.remove(process.getIdentity().address());
  }

  void closeConnections(SimulatedProcess<?> process) {
    String address = process.getIdentity().address();
    if (listeners.get(address) == process) {
      refusingAddresses.add(address);
      sendersByAddress.getOrDefault(address, Set.of()).forEach(peer -> sendReset(process, peer));
    }
  }

  void sendMessage(SimulatedProcess<?> sender, String address, Channel channel, byte[] message) {
    byteCounts[channel.ordinal()] += message.length;
    sendListener.accept(channel, message);
    if (channel == Channel.MERGE && sender.getIdentity().role() == NodeIdentity.Role.GATEWAY) {
      gatewayMergeListeners.forEach(listener -> listener.accept(message));
    }
    scheduler.addToTrace(Arrays.hashCode(message));
    SimulatedProcess<?> receiver = listeners.get(address);
    if (receiver == null
        || isBlocked(sender, receiver)
        || scheduler.drawBoolean(conditions.lossProbability())) {
      return;
    }
    sendersByAddress.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(sender);
    do {
      scheduler.scheduleMicros(
          conditions.drawLatencyMicros(scheduler),
          () -> deliverMessage(sender, address, channel, message));
    } while (scheduler.drawBoolean(conditions.duplicateProbability()));
  }

  /** A delayed message reaches whichever process has the address by then. */
  private void deliverMessage(
      SimulatedProcess<?> sender, String address, Channel channel, byte[] message) {
    SimulatedProcess<?> receiver = listeners.get(address);
    if (receiver != null && receiver.isAlive()) {
      receiver.receiveMessage(sender.getIdentity().address(), channel, message);
    } else if (receiver != null && refusingAddresses.contains(address)) {
      sendReset(receiver, sender);
    }
  }

  private void sendReset(SimulatedProcess<?> source, SimulatedProcess<?> peer) {
    if (!isBlocked(source, peer)) {
      scheduler.scheduleMicros(
          conditions.drawLatencyMicros(scheduler),
          () -> peer.receiveDisconnect(source.getIdentity().address()));
    }
  }

  private boolean isBlocked(SimulatedProcess<?> sender, SimulatedProcess<?> receiver) {
    for (BiPredicate<NodeIdentity, NodeIdentity> partition : partitions) {
      if (sender != receiver && partition.test(sender.getIdentity(), receiver.getIdentity())) {
        return true;
      }
    }
    return false;
  }
}
