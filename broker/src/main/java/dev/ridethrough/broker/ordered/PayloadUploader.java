package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeoutException;

/** Stores large values on a majority of the voters, so that Raft orders only their IDs. */
final class PayloadUploader {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_MILLIS = 500;

  /** A voter that is this far behind is skipped, and copies the payloads from the others later. */
  private static final long MAX_UNCONFIRMED_BYTES = 16 << 20;

  private static final class Upload {
    final Message.StorePayload message;
    final Callback<BlobId> callback;
    final long deadlineMillis;
    final Set<String> sentAddresses = new HashSet<>();
    final Set<String> syncedAddresses = new HashSet<>();
    long retryMillis;
    int retryCount;

    Upload(Message.StorePayload message, Callback<BlobId> callback, long nowMillis) {
      this.message = message;
      this.callback = callback;
      deadlineMillis = nowMillis + TIMEOUT_MILLIS;
      retryMillis = nowMillis + RETRY_DELAY_MILLIS;
    }
  }

  private static final class Voter {
    final SequencedSet<BlobId> unconfirmedBlobs = new LinkedHashSet<>();
    long confirmationMillis = Long.MIN_VALUE;
  }

  private final long clientId;
  private final Clock clock;
  private final MessageLink link;
  private final MetadataCache view;
  private final InlineBudget inlineBudget;
  private final SequencedMap<BlobId, Upload> uploads = new LinkedHashMap<>();
  private final Map<String, Voter> voters = new HashMap<>();
  private long nextNumber;

  PayloadUploader(long clientId, Clock clock, MessageLink link, MetadataCache view) {
    this.clientId = clientId;
    this.clock = clock;
    this.link = link;
    this.view = view;
    inlineBudget = new InlineBudget(clock);
  }

  /** Reports the record to order: at once for a small value, and otherwise after its upload. */
  void prepareRecord(
      String topic, long timestampMillis, byte[] value, Callback<StoredRecord> callback) {
    long usableBytes = view.findStatus().map(Message.Status::usableBytes).orElse(Long.MAX_VALUE);
    int maxInlineBytes = DiskReserve.getMaxInlineBytes(topic, usableBytes);
    if (value.length <= maxInlineBytes
        || (maxInlineBytes == StoredRecord.MAX_INLINE_BYTES
            && inlineBudget.tryAcquireBytes(topic, value.length))) {
      callback.handleSuccess(StoredRecord.fromValue(timestampMillis, value));
      return;
    }
    BlobId id =
        BlobId.fromContent(
            view.getEpoch(), clientId, DiskReserve.createBlobNumber(topic, nextNumber++), value);
    Upload upload =
        new Upload(
            new Message.StorePayload(id, value),
            Callback.of(
                _ -> callback.handleSuccess(StoredRecord.fromPayload(timestampMillis, id)),
                callback::handleFailure),
            clock.getMonotonicMillis());
    uploads.put(id, upload);
    sendPayload(upload);
  }

  private Voter getVoter(String address) {
    return voters.computeIfAbsent(address, _ -> new Voter());
  }

  private void sendPayload(Upload upload) {
    List<String> addresses = new ArrayList<>();
    for (String address : view.listVoters()) {
      Set<BlobId> unconfirmed = getVoter(address).unconfirmedBlobs;
      if (!upload.sentAddresses.contains(address)
          && (upload.retryCount > 0
              || unconfirmed.stream().mapToLong(BlobId::byteCount).sum() < MAX_UNCONFIRMED_BYTES)) {
        upload.sentAddresses.add(address);
        unconfirmed.add(upload.message.id());
        addresses.add(address);
      }
    }
    link.sendMessage(addresses, upload.message);
  }

  void handleSync(String address, BlobId id) {
    Voter voter = getVoter(address);
    voter.confirmationMillis = clock.getMonotonicMillis();
    // A voter works in order, so the earlier payloads are no longer queued either.
    while (voter.unconfirmedBlobs.contains(id)) {
      voter.unconfirmedBlobs.removeFirst();
    }
    Upload upload = uploads.get(id);
    if (upload != null) {
      upload.syncedAddresses.add(address);
      if (view.listVoters().stream().filter(upload.syncedAddresses::contains).count()
          > view.listVoters().size() / 2) {
        uploads.remove(id);
        upload.callback.handleSuccess(id);
      }
    }
  }

  /** Forgets what a voter has not confirmed, unless it is still confirming. */
  void resetIdleVoter(String address) {
    Voter voter = voters.get(address);
    if (voter != null && clock.getMonotonicMillis() >= voter.confirmationMillis + TIMEOUT_MILLIS) {
      voters.remove(address);
    }
  }

  void retryUploads(long nowMillis) {
    while (!uploads.isEmpty() && nowMillis >= uploads.firstEntry().getValue().deadlineMillis) {
      Upload upload = uploads.pollFirstEntry().getValue();
      voters.values().forEach(voter -> voter.unconfirmedBlobs.remove(upload.message.id()));
      upload.callback.handleFailure(
          new TimeoutException(
              "only %s of the voters %s stored a record within %d ms"
                  .formatted(upload.syncedAddresses, view.listVoters(), TIMEOUT_MILLIS)));
    }
    for (Upload upload : uploads.values()) {
      if (nowMillis >= upload.retryMillis) {
        upload.retryMillis = nowMillis + RETRY_DELAY_MILLIS * ++upload.retryCount;
        upload.sentAddresses.removeIf(
            address ->
                !upload.syncedAddresses.contains(address)
                    && !isQueued(getVoter(address), upload.message.id(), nowMillis));
      }
      sendPayload(upload);
    }
  }

  private static boolean isQueued(Voter voter, BlobId id, long nowMillis) {
    return voter.unconfirmedBlobs.contains(id)
        && nowMillis < voter.confirmationMillis + RETRY_DELAY_MILLIS;
  }
}
