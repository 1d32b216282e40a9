package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.MessageLink.Origin;
import dev.ridethrough.broker.raft.RaftReplica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;

/**
 * Passes on a message only if its sender belongs to this cluster, and once this broker has applied
 * the latest commit that the sender has seen. So a node that ran through a restore from backups
 * cannot act on the history that the restore discarded.
 *
 * <p>A broker without a leader may itself be on a discarded disk. So it serves only clients whose
 * latest commit is of its own latest term, and tells none that its history is lost.
 */
final class ClientFilter implements MessageLink.Receiver {
  private static final long RETENTION_MILLIS = 3_000;
  private static final int MAX_WAITING_BYTES = 8 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

  /** {@code leaderTerm} is 0 unless this broker led, with {@code lastIndex}, at the arrival. */
  private record WaitingMessage(
      String address,
      Message message,
      HistoryPosition position,
      int leaderTerm,
      long lastIndex,
      long expiryMillis) {
    int measureBytes() {
      return MESSAGE_OVERHEAD_BYTES
          + (message instanceof Message.Submit submit
              ? submit.request().command().measureBytes()
              : 0);
    }
  }

  private final ServerContext context;
  private final StatusService statuses;
  private final BiConsumer<String, Message> handler;
  private final Queue<WaitingMessage> waitingMessages = new ArrayDeque<>();
  private long waitingBytes;
  private long checkedIndex;
  private boolean needsProbe;
  private boolean hadLeader;

  ClientFilter(ServerContext context, StatusService statuses, BiConsumer<String, Message> handler) {
    this.context = context;
    this.statuses = statuses;
    this.handler = handler;
  }

  @Override
  public void handleMessage(String address, Message message, Origin origin) {
    RaftReplica raft = context.raft();
    long clusterId = raft.getConfirmedClusterId();
    long senderClusterId = origin.clusterId();
    boolean isOwnCluster = clusterId != 0 && (senderClusterId == 0 || senderClusterId == clusterId);
    HistoryPosition position = origin.position();
    if (isOwnCluster && canAnswer(message, position)) {
      deliverMessage(address, message, position);
      return;
    }
    if (message instanceof Message.StatusRequest) {
      statuses.sendWithoutMetadata(address);
    }
    if (isOwnCluster && waitingBytes < MAX_WAITING_BYTES) {
      WaitingMessage waiting =
          new WaitingMessage(
              address,
              message,
              position,
              raft.isLeader() ? raft.getTerm() : 0,
              raft.getLastIndex(),
              context.clock().getMonotonicMillis() + RETENTION_MILLIS);
      waitingMessages.add(waiting);
      waitingBytes += waiting.measureBytes();
      // A follower may have committed an entry of this log first.
      needsProbe |= raft.isLeader() && position.index() > raft.getLastIndex();
    }
  }

  private boolean canAnswer(Message message, HistoryPosition position) {
    long commitIndex = context.raft().getCommitIndex();
    boolean needsHistory =
        !(message instanceof Message.StorePayload
            || message instanceof Message.BlobRequest
            || message instanceof Message.BlobCopy);
    TermHistory history = context.state().getHistory();
    return position.index() <= commitIndex
        && (!needsHistory
            || context.raft().findConfirmedLeaderAddress().isPresent()
            || (position.index() > 0
                && position.termId() == history.getPosition(commitIndex).termId()
                && !history.contradictsPosition(position)));
  }

  private void deliverMessage(String address, Message message, HistoryPosition position) {
    if (context.state().getHistory().contradictsPosition(position)) {
      context.link().sendMessage(address, new Message.LostHistory(position));
    } else {
      handler.accept(address, message);
    }
  }

  void releaseMessages(long nowMillis) {
    RaftReplica raft = context.raft();
    if (needsProbe && raft.canPropose()) {
      raft.proposeEntry(OrderedState.encodeEntry(new OrderedState.Entry(0, List.of())));
    }
    needsProbe = false;
    while (!waitingMessages.isEmpty() && waitingMessages.element().expiryMillis <= nowMillis) {
      waitingBytes -= waitingMessages.remove().measureBytes();
    }
    boolean hasLeader = raft.findConfirmedLeaderAddress().isPresent();
    boolean hasNewLeader = hasLeader && !hadLeader;
    hadLeader = hasLeader;
    if (hasNewLeader || checkedIndex != raft.getCommitIndex()) {
      checkedIndex = raft.getCommitIndex();
      for (int count = waitingMessages.size(); count > 0; count--) {
        WaitingMessage waiting = waitingMessages.remove();
        if (tryRelease(waiting)) {
          waitingBytes -= waiting.measureBytes();
        } else {
          waitingMessages.add(waiting);
        }
      }
    }
  }

  private boolean tryRelease(WaitingMessage waiting) {
    if (canAnswer(waiting.message, waiting.position)) {
      deliverMessage(waiting.address, waiting.message, waiting.position);
      return true;
    }
    // A leader that commits a later entry had no successor at the arrival, so it knew every commit.
    boolean isLost =
        waiting.position.index() > checkedIndex
            && waiting.leaderTerm == context.raft().getTerm()
            && waiting.lastIndex < checkedIndex;
    if (isLost) {
      context.link().sendMessage(waiting.address, new Message.LostHistory(waiting.position));
    }
    return isLost;
  }
}
