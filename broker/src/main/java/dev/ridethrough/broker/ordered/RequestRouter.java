package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.Members;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' requests to the leader, which batches them into entries. Any voter accepts a
 * request and replies when it applies it, so a client need not find or even reach the leader.
 */
final class RequestRouter {
  private static final int ENTRY_BYTES = 32 << 10;
  private static final int MAX_PENDING_BYTES = 32 << 20;
  private static final long RETENTION_MILLIS = 3_000;
  private static final long OVERDUE_MILLIS = 1_000;
  private static final int MAX_DROPPED_ID_COUNT = 4_096;

  /** Bounds the replicated state while no majority can write chunk files. */
  private static final int MAX_UNRELEASED_CHUNKS = 64;

  private static final class PendingRequest {
    final Request request;
    final long expiryMillis;
    long firstEpoch;
    int voterCount;
    @Nullable String clientAddress;

    PendingRequest(Request request, long expiryMillis) {
      this.request = request;
      this.expiryMillis = expiryMillis;
    }
  }

  private record Route(int term, Optional<String> leaderAddress) {}

  private final ServerContext context;
  private final Supplier<Message.Status> statusSupplier;
  private final SequencedMap<Request.Id, PendingRequest> pendingRequests = new LinkedHashMap<>();

  /** The pending requests that have yet to be proposed or forwarded on the present route. */
  private final Map<Request.Id, Request> unsentRequests = new LinkedHashMap<>();

  /** The latest requests that have expired or been refused. */
  private final SequencedSet<Request.Id> droppedIds = new LinkedHashSet<>();

  private Route route = new Route(0, Optional.empty());
  private long routeMillis;
  private long pendingBytes;

  RequestRouter(ServerContext context, Supplier<Message.Status> statusSupplier) {
    this.context = context;
    this.statusSupplier = statusSupplier;
  }

  /** {@code clientAddress} is null for a forwarded request, which is never forwarded again. */
  void handleRequest(Message.Submit submit, @Nullable String clientAddress) {
    Request request = submit.request();
    Outcome outcome = context.state().findOutcome(request.id());
    if (outcome != null) {
      sendReply(clientAddress, request, outcome);
      return;
    }
    PendingRequest pending = pendingRequests.get(request.id());
    if (pending == null) {
      if (pendingBytes >= MAX_PENDING_BYTES) {
        return;
      }
      pending =
          new PendingRequest(request, context.clock().getMonotonicMillis() + RETENTION_MILLIS);
      pendingRequests.put(request.id(), pending);
      pendingBytes += request.command().measureBytes();
      unsentRequests.put(request.id(), request);
    } else if (!context.raft().isLeader()) {
      unsentRequests.put(request.id(), request);
    }
    pending.firstEpoch = submit.firstEpoch();
    pending.voterCount = submit.voterCount();
    if (clientAddress != null) {
      pending.clientAddress = clientAddress;
    }
  }

  void handleOutcome(Request request, Outcome outcome) {
    PendingRequest pending = removeRequest(request.id());
    if (pending != null) {
      sendReply(pending.clientAddress, request, outcome);
    }
  }

  private void dropRequest(Request.Id id) {
    removeRequest(id);
    droppedIds.add(id);
    if (droppedIds.size() > MAX_DROPPED_ID_COUNT) {
      droppedIds.removeFirst();
    }
  }

  private @Nullable PendingRequest removeRequest(Request.Id id) {
    unsentRequests.remove(id);
    PendingRequest pending = pendingRequests.remove(id);
    pendingBytes -= pending == null ? 0 : pending.request.command().measureBytes();
    return pending;
  }

  private void sendReply(@Nullable String clientAddress, Request request, Outcome outcome) {
    if (clientAddress != null) {
      // A status lists all topics, so one for each job's trim would take quadratic time.
      Optional<Message.Status> status =
          request.command() instanceof Command.MetadataCommand
                  && !(request.command() instanceof Command.TrimInput)
              ? Optional.of(statusSupplier.get())
              : Optional.empty();
      context
          .link()
          .sendMessage(
              clientAddress,
              new Message.Reply(request.id(), outcome, context.raft().isLeader(), status));
    }
  }

  /**
   * On the leader, {@code epoch} is that in which an entry that is proposed now will be applied.
   */
  void routeRequests(long nowMillis, MedianClock appendClock, long epoch) {
    while (!pendingRequests.isEmpty()
        && pendingRequests.firstEntry().getValue().expiryMillis <= nowMillis) {
      dropRequest(pendingRequests.firstEntry().getKey());
    }
    Route latestRoute = new Route(context.raft().getTerm(), context.raft().findLeaderAddress());
    if (!latestRoute.equals(route)) {
      route = latestRoute;
      routeMillis = nowMillis;
      unsentRequests.clear();
      pendingRequests.forEach((id, pending) -> unsentRequests.put(id, pending.request));
    }
    String leaderAddress = route.leaderAddress().orElse(null);
    if (context.address().equals(leaderAddress)) {
      proposeRequests(appendClock, epoch);
    } else if (leaderAddress != null) {
      for (Request request : unsentRequests.values()) {
        PendingRequest pending = getPendingRequest(request);
        if (pending.clientAddress != null) {
          context
              .link()
              .sendMessage(
                  leaderAddress,
                  new Message.Forward(
                      new Message.Submit(request, pending.firstEpoch, pending.voterCount)));
        }
      }
      unsentRequests.clear();
    }
  }

  /**
   * Returns a request that this follower has forwarded for {@link #OVERDUE_MILLIS} without an
   * outcome.
   */
  Optional<Request.Id> findOverdueRequest() {
    long startMillis = context.clock().getMonotonicMillis() - OVERDUE_MILLIS;
    return Optional.ofNullable(pendingRequests.firstEntry())
        .map(Map.Entry::getValue)
        .filter(
            pending ->
                pending.clientAddress != null
                    && Math.max(routeMillis, pending.expiryMillis - RETENTION_MILLIS)
                        <= startMillis)
        .map(pending -> pending.request.id());
  }

  /** Returns whether the request has arrived, or this broker is too loaded to tell. */
  boolean hasReceived(Request.Id id) {
    return pendingBytes >= MAX_PENDING_BYTES
        || pendingRequests.containsKey(id)
        || droppedIds.contains(id)
        || context.state().findOutcome(id) != null;
  }

  private PendingRequest getPendingRequest(Request request) {
    return Objects.requireNonNull(pendingRequests.get(request.id()));
  }

  private void proposeRequests(MedianClock appendClock, long epoch) {
    // The entry that sets the cluster's ID also registers the first brokers.
    while (!unsentRequests.isEmpty()
        && context.raft().canPropose()
        && context.state().getClusterId() != 0) {
      OptionalLong timeMillis = appendClock.findEpochMillis(context.raft().getMembers().voters());
      List<Request> batch = takeBatch(timeMillis.isPresent(), epoch);
      if (batch.isEmpty()) {
        return;
      }
      context
          .raft()
          .proposeEntry(
              OrderedState.encodeEntry(new OrderedState.Entry(timeMillis.orElse(0), batch)));
    }
  }

  /** A client that has missed a raise of the fault tolerance has stored too few copies. */
  private boolean lacksPayloadCopies(Request request) {
    return request.command() instanceof Command.Append append
        && append.record().payload().isPresent()
        && getPendingRequest(request).voterCount <= Members.MIN_REDUNDANT_VOTER_COUNT
        && context.raft().getEffectiveMembers().voters().size() >= Members.TWO_FAULT_VOTER_COUNT;
  }

  private List<Request> takeBatch(boolean hasAppendTime, long epoch) {
    boolean acceptsRecords =
        hasAppendTime && context.state().getUnreleasedChunks().size() < MAX_UNRELEASED_CHUNKS;
    List<Request> batch = new ArrayList<>();
    Iterator<Request> requests = unsentRequests.values().iterator();
    for (int byteCount = 0; byteCount < ENTRY_BYTES && requests.hasNext(); ) {
      Request request = requests.next();
      // After its session has expired, a request could be applied a second time.
      if (getPendingRequest(request).firstEpoch < epoch - 1 || lacksPayloadCopies(request)) {
        requests.remove();
        dropRequest(request.id());
      } else if (acceptsRecords
          || !(request.command() instanceof Command.Append
              || request.command() instanceof Command.Import)) {
        requests.remove();
        batch.add(request);
        byteCount += request.command().measureBytes();
      }
    }
    return batch;
  }
}
