package dev.ridethrough.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StandbyDictionaryTest {
  @Test
  void decodesTransferOnlyAtItsEnd() {
    StandbyDictionary dictionary = new StandbyDictionary();
    assertThat(dictionary.awaitsDecoding()).isFalse();

    dictionary.addKeys(new BackupEntry.Keys(0, 1_024, 100_000, new byte[1]));
    assertThat(dictionary.awaitsDecoding()).isFalse();

    dictionary.addKeys(new BackupEntry.Keys(0, 100_000, 10, new byte[1]));
    assertThat(dictionary.awaitsDecoding()).isTrue();
  }
}
