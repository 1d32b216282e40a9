package dev.ridethrough.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  private static int readNiceValue(String threadDirectory) throws IOException {
    String status = Files.readString(Path.of(threadDirectory, "stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
