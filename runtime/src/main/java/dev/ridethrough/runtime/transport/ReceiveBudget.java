package dev.ridethrough.runtime.transport;

import dev.ridethrough.core.node.Transport.Channel;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Limits the bytes of the messages that a node is receiving, or that its agents have not handled,
 * over all connections. A message is reserved whole before it is allocated, so a granted message
 * needs no further memory to complete. Thread-safe.
 *
 * <p>Each channel has two FIFO queues of reservations, for small and for large messages. A queue
 * that holds under 1/16 of the limit is granted its next message whatever the total. So no queue
 * waits for another, a message may exceed the limit, and the total does not depend on the number of
 * peers.
 */
final class ReceiveBudget {
  private static final int SMALL_MESSAGE_BYTES = 16 << 10;
  private static final int GUARANTEED_SHARE_DIVISOR = 16;

  private static final class ReservationQueue {
    final Set<Reservation> waiting = new LinkedHashSet<>();
    long grantedBytes;
  }

  private final long limitBytes;
  private final List<ReservationQueue> queues = new ArrayList<>();
  private long grantedBytes;
  private volatile boolean hasWaitingReservations;

  ReceiveBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    for (int index = 0; index < 2 * Channel.values().length; index++) {
      queues.add(new ReservationQueue());
    }
  }

  /**
   * Returns a reservation that is either granted or waiting. If it is granted only later, {@code
   * grantListener} runs on the thread that released the bytes.
   */
  synchronized Reservation reserveMessage(Channel channel, int byteCount, Runnable grantListener) {
    ReservationQueue queue =
        queues.get(2 * channel.ordinal() + (byteCount > SMALL_MESSAGE_BYTES ? 1 : 0));
    var reservation = new Reservation(queue, WireFormat.measureMessage(byteCount), grantListener);
    if (!queue.waiting.isEmpty() || !reservation.tryGrant()) {
      queue.waiting.add(reservation);
      hasWaitingReservations = true;
    }
    return reservation;
  }

  boolean hasWaitingReservations() {
    return hasWaitingReservations;
  }

  /** Returns the reservations that it has granted. */
  private List<Reservation> grantWaitingReservations() {
    List<Reservation> granted = new ArrayList<>();
    boolean isAnyWaiting = false;
    for (ReservationQueue queue : queues) {
      for (Iterator<Reservation> iterator = queue.waiting.iterator(); iterator.hasNext(); ) {
        Reservation reservation = iterator.next();
        if (!reservation.tryGrant()) {
          isAnyWaiting = true;
          break;
        }
        iterator.remove();
        granted.add(reservation);
      }
    }
    hasWaitingReservations = isAnyWaiting;
    return granted;
  }

  /** The bytes of one message. */
  final class Reservation {
    private final ReservationQueue queue;
    private final long sizeBytes;
    private final Runnable grantListener;
    private volatile boolean isGranted;

    private Reservation(ReservationQueue queue, long sizeBytes, Runnable grantListener) {
      this.queue = queue;
      this.sizeBytes = sizeBytes;
      this.grantListener = grantListener;
    }

    boolean isGranted() {
      return isGranted;
    }

    /** Returns whether a reservation waits in the same queue. */
    boolean isQueueBlocked() {
      synchronized (ReceiveBudget.this) {
        return !queue.waiting.isEmpty();
      }
    }

    /** Frees the bytes, or stops waiting for them. */
    void releaseBytes() {
      List<Reservation> granted;
      synchronized (ReceiveBudget.this) {
        if (isGranted) {
          isGranted = false;
          addGrantedBytes(-sizeBytes);
        } else {
          queue.waiting.remove(this);
        }
        if (!hasWaitingReservations) {
          return;
        }
        granted = grantWaitingReservations();
      }
      granted.forEach(reservation -> reservation.grantListener.run());
    }

    private boolean tryGrant() {
      if (grantedBytes + sizeBytes > limitBytes
          && queue.grantedBytes > limitBytes / GUARANTEED_SHARE_DIVISOR) {
        return false;
      }
      addGrantedBytes(sizeBytes);
      isGranted = true;
      return true;
    }

    private void addGrantedBytes(long byteCount) {
      queue.grantedBytes += byteCount;
      grantedBytes += byteCount;
    }
  }
}
