package dev.ridethrough.broker.ordered;

import dev.ridethrough.broker.ordered.BrokerMetadata.BrokerState;
import dev.ridethrough.broker.ordered.BrokerMetadata.StoreSet;
import java.util.List;

/** An operation on the {@link OrderedState}. These declarations are a stored format. */
sealed interface Command
    permits Command.TopicCommand,
        Command.MetadataCommand,
        Command.InitializeCluster,
        Command.AdvanceEpoch,
        Command.ReleaseChunk {
  /** Returns the approximate encoded size. */
  default int measureBytes() {
    return 100;
  }

  /** An operation on one ordered topic. */
  sealed interface TopicCommand extends Command permits Append, Import, Trim, Describe {
    String topic();
  }

  /** Returns the record's offset. */
  record Append(String topic, StoredRecord record) implements TopicCommand {
    @Override
    public int measureBytes() {
      return topic.length() + record.measureInlineBytes();
    }
  }

  /** Appends the records that the topic lacks, with their timestamps. Returns the end offset. */
  record Import(String topic, long firstOffset, List<StoredRecord> records)
      implements TopicCommand {
    @Override
    public int measureBytes() {
      return topic.length() + StoredRecord.sumInlineBytes(records);
    }
  }

  /** Returns the new start offset. */
  record Trim(String topic, long offset) implements TopicCommand {}

  /** Returns the start offset, the end offset and the size in bytes. */
  record Describe(String topic) implements TopicCommand {}

  /** An operation whose reply carries the metadata. Returns its version unless stated otherwise. */
  sealed interface MetadataCommand extends Command
      permits ReadMetadata,
          CreateTopics,
          DeleteTopics,
          TrimInput,
          ReleaseStores,
          SetBrokerState,
          RegisterBroker,
          SetAbsentBrokers,
          SetVoters,
          DrainBroker,
          ConfirmRedundancy,
          SetSuspectedBrokers,
          RaiseFaultTolerance,
          RecordThirdVoter {}

  record ReadMetadata() implements MetadataCommand {}

  /** Returns the number of new topics. */
  record CreateTopics(List<NewTopic> topics) implements MetadataCommand {}

  record NewTopic(String name, int partitionCount, boolean usesAppendTime) {}

  /** Returns the number of deleted topics. */
  record DeleteTopics(List<String> names) implements MetadataCommand {}

  /** Returns the topic's trim time. */
  record TrimInput(String topic, long timeMillis) implements MetadataCommand {}

  record ReleaseStores(String topic, int partitionIndex, StoreSet expectedStores)
      implements MetadataCommand {}

  record SetBrokerState(String brokerId, BrokerState state) implements MetadataCommand {}

  /** Sets the state DRAINING, unless the replicas would then span fewer racks. */
  record DrainBroker(String brokerId) implements MetadataCommand {}

  /** Clears {@link BrokerMetadata#mayLackSecondCopies}. */
  record ConfirmRedundancy() implements MetadataCommand {}

  /** Sets {@link BrokerMetadata#hasHadThreeVoters}. */
  record RecordThirdVoter() implements MetadataCommand {}

  record RegisterBroker(String brokerId, String address, String rack) implements MetadataCommand {}

  record SetAbsentBrokers(List<String> addresses) implements MetadataCommand {}

  /** Names the brokers that have stopped reporting; see {@link StoreAssigner}. */
  record SetSuspectedBrokers(List<String> addresses) implements MetadataCommand {}

  /** Raises each value of {@link BrokerMetadata#faultTolerance} that is lower. */
  record RaiseFaultTolerance(FaultTolerance faultTolerance) implements MetadataCommand {}

  record SetVoters(List<String> addresses) implements MetadataCommand {}

  record InitializeCluster(long clusterId) implements Command {}

  record AdvanceEpoch(long epoch) implements Command {}

  /** States that a majority of the voters have synced the chunk's file. */
  record ReleaseChunk(BlobId chunk) implements Command {}
}
