package org.apache.kafka.clients.producer;

import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * A producer whose metadata requests do not let a broker create a topic. Kafka has no setting for
 * that, and the constructor that takes the metadata is visible only in this package.
 */
public final class ExistingTopicsProducer extends KafkaProducer<byte[], byte[]> {
  public ExistingTopicsProducer(Map<String, Object> properties) {
    this(new ProducerConfig(properties));
  }

  private ExistingTopicsProducer(ProducerConfig config) {
    super(
        config,
        /* keySerializer= */ null,
        /* valueSerializer= */ null,
        createMetadata(config),
        /* kafkaClient= */ null,
        /* interceptors= */ null,
        new ApiVersions(),
        Time.SYSTEM);
  }

  private static ProducerMetadata createMetadata(ProducerConfig config) {
    ProducerMetadata metadata = new ExistingTopicsMetadata(config);
    ClientUtils.maybeBootstrapMetadataSynchronously(
        config, config.getList(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG), metadata);
    return metadata;
  }

  private static final class ExistingTopicsMetadata extends ProducerMetadata {
    ExistingTopicsMetadata(ProducerConfig config) {
      super(
          config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
          config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
          config.getLong(ProducerConfig.METADATA_MAX_AGE_CONFIG),
          config.getLong(ProducerConfig.METADATA_MAX_IDLE_CONFIG),
          new LogContext(),
          new ClusterResourceListeners());
    }

    @Override
    public synchronized MetadataRequest.Builder newMetadataRequestBuilder() {
      return disableTopicCreation(super.newMetadataRequestBuilder());
    }

    @Override
    public synchronized MetadataRequest.Builder newMetadataRequestBuilderForNewTopics() {
      return disableTopicCreation(super.newMetadataRequestBuilderForNewTopics());
    }

    private static MetadataRequest.Builder disableTopicCreation(MetadataRequest.Builder request) {
      return new MetadataRequest.Builder(request.topics(), /* allowAutoTopicCreation= */ false);
    }
  }
}
