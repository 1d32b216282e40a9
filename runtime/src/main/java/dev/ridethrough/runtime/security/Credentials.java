package dev.ridethrough.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.MessageDigest;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** A cluster's TLS identity and bearer tokens, loaded from a credentials directory. */
public final class Credentials {
  public static final String CA_CERTIFICATE_FILE = "ca.pem";
  static final String KEY_STORE_FILE = "node.p12";
  static final String CA_ALIAS = "ca";
  static final String NODE_ALIAS = "node";

  /** PKCS #12 requires a password. It is not a secret: file permissions protect the key. */
  static final String KEY_STORE_PASSWORD = "ridethrough";

  private static final int MIN_TOKEN_LENGTH = 32;

  private final Path directory;
  private final SSLContext sslContext;
  private final Instant expiryTime;
  private final Map<AccessRight, String> tokens = new EnumMap<>(AccessRight.class);

  private Credentials(Path directory) throws IOException, GeneralSecurityException {
    this.directory = directory;
    KeyStore keyStore = loadKeyStore(directory.resolve(KEY_STORE_FILE));
    this.sslContext = createSslContext(keyStore);
    this.expiryTime = findExpiryTime(keyStore);
    for (AccessRight right : AccessRight.values()) {
      tokens.put(right, readToken(directory.resolve(right.getTokenFileName())));
    }
  }

  public static Credentials loadCredentials(Path directory) {
    try {
      return new Credentials(directory.toAbsolutePath());
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigurationException(
          "credentials=%s is not a readable credentials directory: %s".formatted(directory, e), e);
    }
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns a context that presents the node certificate and trusts only the cluster's CA. */
  public SSLContext getSslContext() {
    return sslContext;
  }

  /** Returns when the first certificate of the node's chain expires. */
  public Instant getExpiryTime() {
    return expiryTime;
  }

  /** Returns the rights that {@code presentedToken} grants: none for an unknown one. */
  public Set<AccessRight> resolveRights(String presentedToken) {
    Set<AccessRight> rights = EnumSet.noneOf(AccessRight.class);
    byte[] presented = presentedToken.getBytes(UTF_8);
    tokens.forEach(
        (right, token) -> {
          if (MessageDigest.isEqual(presented, token.getBytes(UTF_8))) {
            rights.add(right);
          }
        });
    return rights.contains(AccessRight.ADMIN) ? EnumSet.allOf(AccessRight.class) : rights;
  }

  private static String readToken(Path file) throws IOException {
    String token = Files.readString(file).replaceFirst("^\\x{FEFF}", "").strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new ConfigurationException(
          "the token in %s is shorter than %d characters".formatted(file, MIN_TOKEN_LENGTH));
    }
    return token;
  }

  private static KeyStore loadKeyStore(Path keyStoreFile)
      throws IOException, GeneralSecurityException {
    KeyStore keyStore = KeyStore.getInstance("PKCS12");
    try (var input = Files.newInputStream(keyStoreFile)) {
      keyStore.load(input, KEY_STORE_PASSWORD.toCharArray());
    }
    return keyStore;
  }

  private static Instant findExpiryTime(KeyStore keyStore) throws GeneralSecurityException {
    List<Certificate> certificates = new ArrayList<>();
    for (String alias : Collections.list(keyStore.aliases())) {
      if (keyStore.getCertificateChain(alias) instanceof Certificate[] chain) {
        certificates.addAll(List.of(chain));
      }
    }
    return certificates.stream()
        .map(certificate -> ((X509Certificate) certificate).getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow(
            () -> new KeyStoreException(KEY_STORE_FILE + " has no private key with a certificate"));
  }

  private static SSLContext createSslContext(KeyStore keyStore) throws GeneralSecurityException {
    KeyManagerFactory keyManagers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keyStore, KEY_STORE_PASSWORD.toCharArray());
    TrustManagerFactory trustManagers =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(keyStore);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keyManagers.getKeyManagers(), trustManagers.getTrustManagers(), null);
    return context;
  }
}
