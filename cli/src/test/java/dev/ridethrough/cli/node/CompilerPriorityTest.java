package dev.ridethrough.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
  private static final int MAX_NICE_VALUE = 19;

  @Test
  void lowersPriorityOfCompilerThreadButNotOfCaller() throws IOException {
    int callerNiceValue = readNiceValue("/proc/thread-self");
    int minNiceValue = Math.min(MAX_NICE_VALUE, callerNiceValue + 1);
    // Threads are listed in order of creation, and the first compiler thread never exits.
    int compilerThreadId = CompilerPriority.listCompilerThreadIds().getFirst();

    CompilerPriority.lowerPriority(minNiceValue);

    assertThat(readNiceValue("/proc/self/task/" + compilerThreadId))
        .isGreaterThanOrEqualTo(minNiceValue);
    assertThat(readNiceValue("/proc/thread-self")).isEqualTo(callerNiceValue);
  }

  @Test
  void selectsLastSixthOfAllowedCoresButAtLeastOne() {
    assertThat(selectCores(0b100)).containsExactly(2);
    assertThat(selectCores(0b111_1111)).containsExactly(6);
    assertThat(selectCores(0xFFFF00)).containsExactly(22, 23);
    assertThat(selectCores(0)).isEmpty();
  }

  private static int[] selectCores(long allowedMask) {
    return CompilerPriority.selectCompilerCores(BitSet.valueOf(new long[] {allowedMask})).stream()
        .toArray();
  }

  private static int readNiceValue(String threadDirectory) throws IOException {
    String status = Files.readString(Path.of(threadDirectory, "stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
