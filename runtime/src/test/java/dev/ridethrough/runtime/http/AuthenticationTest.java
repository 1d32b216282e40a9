package dev.ridethrough.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AuthenticationTest {
  @Test
  void findsTheTokenOfTheBearerSchemeOnly() {
    assertThat(Authentication.findBearerToken("bearer  abc ")).isEqualTo("abc");
    assertThat(Authentication.findBearerToken("Basic abc")).isNull();
    assertThat(Authentication.findBearerToken("abc")).isNull();
  }
}
