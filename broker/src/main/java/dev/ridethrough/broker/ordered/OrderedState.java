package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.raft.RecordCodec;
import dev.ridethrough.broker.raft.ReplicatedState;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What Raft replicates: the metadata, the ordered topics and the clients' sessions. It stays small
 * whatever the topics retain. A full tail becomes a chunk, whose content leaves this state once a
 * majority of the voters have synced its file.
 */
final class OrderedState implements ReplicatedState {
  /**
   * One Raft entry.
   *
   * @param timeMillis the append time of its records
   * @param termId is present in a leader's first entry
   * @param restoreId is present in the first entry after the restore of a marked backup
   */
  record Entry(
      long timeMillis, List<Request> requests, Optional<Long> termId, Optional<Long> restoreId) {
    Entry(long timeMillis, List<Request> requests) {
      this(timeMillis, requests, Optional.empty(), Optional.empty());
    }
  }

  private record UnreleasedChunk(BlobId id, byte[] content) {}

  private record Snapshot(
      long clusterId,
      long epoch,
      long metadataVersion,
      List<BrokerMetadata.Broker> brokers,
      List<BrokerMetadata.Topic> topicMetadata,
      List<String> absentAddresses,
      List<SessionTable.SessionSnapshot> sessions,
      List<OrderedTopic.Snapshot> topics,
      List<UnreleasedChunk> chunks,
      Optional<List<HistoryPosition>> termStarts,
      Optional<Boolean> mayLackSecondCopies,
      Optional<FaultTolerance> faultTolerance,
      Optional<List<String>> suspectedAddresses,
      Optional<Boolean> hasHadThreeVoters,
      Optional<Long> restoreId) {}

  /** Observes the state on one broker. It must not call Raft. */
  interface Listener {
    void handleOutcome(Request request, Outcome outcome);

    void handleRestore();
  }

  /**
   * Version 1 has no term IDs and no {@link Command.DrainBroker}, and version 2 no {@link
   * Command.ConfirmRedundancy} and no later command. Version 3 ends before {@link
   * Command.RecordThirdVoter}, and has no restore IDs.
   */
  private static final int VERSION = 4;

  private static final int CHUNK_BYTES = 256 << 10;
  private static final int MAX_TOTAL_TAIL_BYTES = 2 << 20;
  private static final RecordCodec<Entry> ENTRIES = new RecordCodec<>(Entry.class);
  private static final RecordCodec<Snapshot> SNAPSHOTS = new RecordCodec<>(Snapshot.class);

  private final Listener listener;
  private final MetadataState metadata = new MetadataState();
  private final SessionTable sessions = new SessionTable();
  private final Map<String, OrderedTopic> topics = new LinkedHashMap<>();
  private final Map<BlobId, byte[]> unreleasedChunks = new LinkedHashMap<>();
  private final TermHistory history = new TermHistory();
  private long entryIndex;
  private long clusterId;
  private long epoch;

  OrderedState(Listener listener) {
    this.listener = listener;
  }

  static byte[] encodeEntry(Entry entry) {
    ByteWriter writer = new ByteWriter(1024).writeByte(VERSION);
    ENTRIES.writeValue(writer, entry);
    return writer.toByteArray();
  }

  private static Entry decodeEntry(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readVersion("Raft entry", VERSION);
    return ENTRIES.readValue(reader);
  }

  @Override
  public long getClusterId() {
    return clusterId;
  }

  /** Returns a counter that expires sessions and unused blobs in log order, without a clock. */
  long getEpoch() {
    return epoch;
  }

  /** Returns whether no later entry can add a reference to {@code blob}. */
  boolean isExpired(BlobId blob) {
    return blob.epoch() < epoch - 1;
  }

  @Override
  public long getTermId(long index) {
    return history.isExpired(index) ? EXPIRED_TERM_ID : history.getPosition(index).termId();
  }

  @Override
  public long decodeTermId(byte[] entry) {
    return decodeEntry(entry).termId().orElse(0L);
  }

  TermHistory getHistory() {
    return history;
  }

  /**
   * Returns the index of the last entry that was applied since the latest snapshot, or is being
   * applied.
   */
  long getEntryIndex() {
    return entryIndex;
  }

  BrokerMetadata getMetadata() {
    return metadata.getMetadata();
  }

  List<String> listAbsentAddresses() {
    return metadata.listAbsentAddresses();
  }

  List<String> listSuspectedAddresses() {
    return metadata.listSuspectedAddresses();
  }

  @Nullable OrderedTopic findTopic(String name) {
    return topics.get(name);
  }

  @Nullable Outcome findOutcome(Request.Id id) {
    return sessions.findOutcome(id);
  }

  Map<BlobId, byte[]> getUnreleasedChunks() {
    return unreleasedChunks;
  }

  Set<BlobId> collectReferencedBlobs() {
    return topics.values().stream()
        .flatMap(OrderedTopic::streamBlobs)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  @Override
  public byte[] encodeTermEntry(long termId, boolean isRestore) {
    return encodeEntry(
        new Entry(
            0, List.of(), Optional.of(termId), isRestore ? Optional.of(termId) : Optional.empty()));
  }

  @Override
  public void applyEntry(long index, byte[] bytes) {
    Entry entry = decodeEntry(bytes);
    entryIndex = index;
    entry.termId().ifPresent(termId -> history.addTerm(new HistoryPosition(termId, index)));
    entry.restoreId().ifPresent(metadata::recordRestore);
    for (Request request : entry.requests()) {
      Outcome outcome = sessions.findOutcome(request.id());
      if (outcome == null) {
        outcome = applyCommand(request.command(), entry.timeMillis());
        sessions.recordOutcome(request, outcome, epoch);
      }
      listener.handleOutcome(request, outcome);
    }
  }

  private Outcome applyCommand(Command command, long timeMillis) {
    switch (command) {
      case Command.TopicCommand topicCommand -> {
        return applyTopicCommand(topicCommand, timeMillis);
      }
      case Command.MetadataCommand metadataCommand -> {
        return applyMetadataCommand(metadataCommand);
      }
      case Command.InitializeCluster initialization ->
          initializeCluster(initialization.clusterId());
      case Command.AdvanceEpoch advance -> {
        epoch = Math.max(epoch, advance.epoch());
        sessions.removeSessionsBefore(epoch - 1);
      }
      case Command.ReleaseChunk release -> unreleasedChunks.remove(release.chunk());
    }
    return Outcome.fromValues();
  }

  private void initializeCluster(long newClusterId) {
    if (clusterId == 0) {
      clusterId = newClusterId;
      if (!history.hasFirstTerm()) {
        metadata.markRedundancyUnconfirmed();
      }
    }
  }

  private Outcome applyTopicCommand(Command.TopicCommand command, long timeMillis) {
    OrderedTopic topic = topics.get(command.topic());
    if (topic == null) {
      return Outcome.fromUnknownTopic(command.topic());
    }
    List<StoredRecord> records =
        switch (command) {
          case Command.Append append -> List.of(append.record());
          case Command.Import batch -> batch.records();
          default -> List.of();
        };
    for (StoredRecord record : records) {
      if (record.payload().filter(this::isExpired).isPresent()) {
        return Outcome.fromError(
            "%s has expired in epoch=%d", record.payload().orElseThrow(), epoch);
      }
    }
    Outcome outcome = topic.applyCommand(command, timeMillis);
    if (topic.getTailBytes() > Math.min(CHUNK_BYTES, MAX_TOTAL_TAIL_BYTES / topics.size())) {
      topic.sealTail(epoch, unreleasedChunks::put);
    }
    return outcome;
  }

  private Outcome applyMetadataCommand(Command.MetadataCommand command) {
    Outcome outcome = metadata.applyCommand(command);
    if (command instanceof Command.DeleteTopics deletion) {
      deletion.names().forEach(topics::remove);
    } else if (command instanceof Command.CreateTopics creation) {
      for (Command.NewTopic newTopic : creation.topics()) {
        getMetadata()
            .findTopic(newTopic.name())
            .filter(topic -> !topic.isInput())
            .ifPresent(
                topic ->
                    topics.computeIfAbsent(
                        topic.name(),
                        name -> new OrderedTopic(name, topic.id(), newTopic.usesAppendTime())));
      }
    }
    return outcome;
  }

  @Override
  public byte[] encodeSnapshot() {
    ByteWriter writer = new ByteWriter(CHUNK_BYTES).writeByte(VERSION);
    SNAPSHOTS.writeValue(
        writer,
        new Snapshot(
            clusterId,
            epoch,
            getMetadata().version(),
            getMetadata().brokers(),
            getMetadata().topics(),
            listAbsentAddresses(),
            sessions.createSnapshot(),
            topics.values().stream().map(OrderedTopic::createSnapshot).toList(),
            unreleasedChunks.entrySet().stream()
                .map(entry -> new UnreleasedChunk(entry.getKey(), entry.getValue()))
                .toList(),
            Optional.of(history.createSnapshot()),
            Optional.of(getMetadata().mayLackSecondCopies()),
            Optional.of(getMetadata().faultTolerance()),
            Optional.of(listSuspectedAddresses()),
            Optional.of(getMetadata().hasHadThreeVoters()),
            Optional.of(getMetadata().restoreId())));
    return writer.toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readVersion("Raft snapshot", VERSION);
    Snapshot snapshot = SNAPSHOTS.readValue(reader);
    entryIndex = 0;
    clusterId = snapshot.clusterId();
    epoch = snapshot.epoch();
    sessions.restoreSnapshot(snapshot.sessions());
    history.restoreSnapshot(snapshot.termStarts().orElse(List.of()));
    metadata.restoreSnapshot(
        new BrokerMetadata(
            snapshot.metadataVersion(),
            snapshot.brokers(),
            snapshot.topicMetadata(),
            snapshot.mayLackSecondCopies().orElse(!history.hasFirstTerm()),
            snapshot.faultTolerance().orElse(FaultTolerance.DEFAULT),
            snapshot.hasHadThreeVoters().orElse(false),
            snapshot.restoreId().orElse(0L)),
        snapshot.absentAddresses(),
        snapshot.suspectedAddresses().orElse(List.of()));
    topics.clear();
    snapshot.topics().forEach(topic -> topics.put(topic.name(), new OrderedTopic(topic)));
    unreleasedChunks.clear();
    snapshot.chunks().forEach(chunk -> unreleasedChunks.put(chunk.id(), chunk.content()));
    listener.handleRestore();
  }
}
