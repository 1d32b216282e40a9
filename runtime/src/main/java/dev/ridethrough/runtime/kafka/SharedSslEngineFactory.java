package dev.ridethrough.runtime.kafka;

import java.security.KeyStore;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.jspecify.annotations.Nullable;

/**
 * Gives all Kafka clients of a process one {@link SSLContext}. A client that a takeover creates
 * then decrypts no key store, and resumes the TLS sessions of the others. Kafka instantiates this
 * class.
 */
public final class SharedSslEngineFactory implements SslEngineFactory {
  private static final String CONTEXT_PROPERTY = "ridethrough.ssl.context";

  private @Nullable SSLContext context;

  static Map<String, Object> createClientProperties(SSLContext context) {
    return Map.of(
        "security.protocol",
        "SSL",
        SslConfigs.SSL_ENGINE_FACTORY_CLASS_CONFIG,
        SharedSslEngineFactory.class,
        CONTEXT_PROPERTY,
        context);
  }

  @Override
  public void configure(Map<String, ?> properties) {
    context = (SSLContext) properties.get(CONTEXT_PROPERTY);
  }

  /** Host names are not compared, because the context trusts only the cluster's certificate. */
  @Override
  public SSLEngine createClientSslEngine(String host, int port, String endpointIdentification) {
    SSLEngine engine = Objects.requireNonNull(context).createSSLEngine(host, port);
    engine.setUseClientMode(true);
    return engine;
  }

  @Override
  public SSLEngine createServerSslEngine(String host, int port) {
    throw new UnsupportedOperationException("SharedSslEngineFactory serves only Kafka clients");
  }

  @Override
  public boolean shouldBeRebuilt(Map<String, Object> properties) {
    return false;
  }

  @Override
  public Set<String> reconfigurableConfigs() {
    return Set.of();
  }

  @Override
  public @Nullable KeyStore keystore() {
    return null;
  }

  @Override
  public @Nullable KeyStore truststore() {
    return null;
  }

  @Override
  public void close() {
    // The context outlives each client.
  }
}
